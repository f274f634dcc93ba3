- name: the first request goes to the leader
  is_cold: true
  endpoints: [0]
  steps:
    - set_leader: 2
    - run: {}
    - expect_traffic: {nodes: [2]}

- name: a dead and a silent endpoint are skipped
  is_cold: true
  steps:
    - set_leader: 2
    - kill: 0
    - pause: 1
    - run: {}
    - expect_traffic: {nodes: [2]}

- name: each planned transfer costs one redirect
  ignores_watches: true
  steps:
    - set_leader: 2
    - run: {}
    - set_leader: 1
    - run: {}
    - set_leader: 0
    - run: {}
    - run: {}
    - expect_traffic: {nodes: [0, 2, 2, 1, 1, 0, 0], connection_count: [1, 2]}

- name: redirects reveal splits
  steps:
    - set_partition_count: 8
    - run: {session: "s#", count: 100}
    - expect_traffic: {attempt_count: [101, 200]}
    - run: {session: "s#", count: 100}
    - expect_traffic: {attempt_count: [100, 100]}

- name: a request carries its remaining time
  steps:
    - respond: [{error: buffer_full, retry_after_ms: 500}]
    - run: {timeout_ms: 20000}
    - expect_traffic: {attempts: [{timeout_ms: [10000, 20001]}, {timeout_ms: [1, 19501]}]}

- name: a refused token fails without an attempt
  is_cold: true
  token: wrong
  steps:
    - require_token: right
    - run: {error: unauthenticated}
    - expect_traffic: {nodes: []}

# The key "a" belongs to the third of three partitions, and the plain hashes of these sessions to all three.
- name: the first requests of a routing key go to its partition
  is_cold: true
  steps:
    - set_partition_count: 3
    - run: {session: "{a}#", count: 8}
    - expect_traffic: {nodes: [2, 2, 2, 2, 2, 2, 2, 2]}

- name: braces have no meaning without routing keys, and a redirect reveals the switch
  is_cold: true
  ignores_watches: true
  steps:
    - set_routing_keys: false
    - set_partition_count: 3
    - run: {session: "{a}#", count: 50}
    - expect_traffic: {attempt_count: [50, 50]}
    - set_routing_keys: true
    - run: {session: "{a}new#", count: 50}
    - expect_traffic: {attempt_count: [51, 100]}
    - run: {session: "{a}#", count: 8}
    - expect_traffic: {nodes: [2, 2, 2, 2, 2, 2, 2, 2]}

- name: a restore can turn routing keys off
  steps:
    - set_partition_count: 3
    - set_routing_keys: false
    - restore_cluster: true
    - run: {session: "{a}#", count: 50}
