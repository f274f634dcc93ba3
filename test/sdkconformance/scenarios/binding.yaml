- name: a node of another cluster at the address of the leader gets no request
  steps:
    - replace_nodes: {nodes: [0], cluster_id: 9, origin_id: 9}
    - set_leader: 1
    - run: {}
    - run: {operation: read, session: missing, error: not_found}
    - expect_traffic: {nodes: [1, 1]}

- name: another cluster at every endpoint gets no request
  steps:
    - replace_nodes: {nodes: [0, 1, 2], cluster_id: 9, origin_id: 9}
    - run: {operation: read, timeout_ms: 3000, error: unavailable}
    - expect_traffic: {nodes: []}

- name: a restore at the same addresses is followed
  steps:
    - restore_cluster: true
    - run: {message: a}
    - run: {operation: read, messages: [a]}

- name: a restore with other replicas and fewer partitions is followed
  endpoints: [0, 2]
  steps:
    - set_partition_count: 2
    - set_replicas: [0, 1]
    - run: {session: "s#", count: 20}
    - kill: 0
    - kill: 1
    - replace_nodes: {nodes: [2], cluster_id: 9, origin_id: 1}
    - run: {session: "s#", count: 20}

- name: a restored copy is not followed while the cluster answers
  steps:
    - set_leader: -1
    - replace_nodes: {nodes: [0, 1], cluster_id: 9, origin_id: 1}
    - run: {operation: read, session: first, timeout_ms: 3000, error: unavailable}

- name: a restored copy is not followed at a discovered address
  endpoints: [0]
  steps:
    - kill: 0
    - replace_nodes: {nodes: [1, 2], cluster_id: 9, origin_id: 1}
    - run: {operation: read, timeout_ms: 3000, error: unavailable}
    - expect_traffic: {nodes: []}

- name: a connection that leads to another node is not kept
  steps:
    - misroute_connection: {from: 0, to: 1}
    - run: {message: m}
    - run: {operation: read, messages: [m]}
