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
