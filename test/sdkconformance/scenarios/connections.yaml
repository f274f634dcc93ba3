- name: a commit survives a silently dropped connection
  ignores_watches: true
  steps:
    - drop_connections: 0
    - run: {message: a, timeout_ms: 2900}
    - expect_traffic: {nodes: [0, 1, 0]}
    - run: {operation: read, messages: [a]}

- name: a read survives a silently dropped connection
  steps:
    - run: {message: a}
    - run: {operation: read, messages: [a]}
    - drop_connections: 0
    - run: {operation: read, timeout_ms: 5000, messages: [a]}

- name: a read survives the silent loss of all connections
  steps:
    - run: {message: a}
    - set_leader: 1
    - run: {operation: read, messages: [a]}
    - set_leader: 2
    - run: {operation: read, messages: [a]}
    - set_leader: 0
    - run: {operation: read, messages: [a]}
    - drop_connections: 0
    - drop_connections: 1
    - drop_connections: 2
    - run: {operation: read, timeout_ms: 5000, messages: [a]}

- name: a long poll survives a silently dropped connection
  steps:
    - run: {message: a}
    - hold_requests: 0
    - start: {operation: read, after_version: 2, wait_ms: 1000, timeout_ms: 4000, messages: [a]}
    - wait_for_attempt_count: 2
    - drop_connections: 0
    - release_requests: 0
    - wait_for_results: {}

- name: a long poll waits only for the remainder after a leader change
  steps:
    - run: {message: a}
    - hold_requests: 0
    - start: {operation: read, after_version: 2, wait_ms: 20000, messages: [a]}
    - wait_for_attempt_count: 2
    - sleep: 500ms
    - set_leader: 2
    - release_requests: 0
    - wait_for_results: {}
    - expect_traffic: {nodes: [0, 0, 2], attempts: [{}, {wait_ms: [10000, 20000]}, {wait_ms: [1, 19501]}]}

- name: a long poll leaves a silent leader
  steps:
    - run: {message: a}
    - hold_requests: 0
    - start: {operation: read, after_version: 2, wait_ms: 20000, messages: [a]}
    - wait_for_attempt_count: 2
    - pause: 0
    - set_leader: 2
    - wait_for_results: {}
    - expect_traffic: {nodes: [0, 0, 2]}

- name: an idle client sends nothing
  steps:
    - sleep: 2s
    - expect_traffic: {nodes: [], ping_count: [0, 0]}

- name: a returning node is not sent requests on the connection that had become silent
  steps:
    - drop_connections: 0
    - start: {}
    - wait_for_attempt_count: 1
    - set_leader: 2
    - wait_for_results: {}
    - set_leader: 0
    - run: {}
    - expect_traffic: {attempt_count: [3, 4]}

- name: the repeated request of a subscription has no longer timeout than a read
  steps:
    - start: {operation: watch, messages: [a, closed]}
    - wait_for_subscriptions: [1]
    - end_subscriptions: true
    - wait_for_attempt_count: 2
    - apply: {messages: [a], close: true}
    - wait_for_results: {}
    - expect_traffic: {attempts: [{}, {wait_ms: [0, 0], timeout_ms: [1, 30000]}]}
