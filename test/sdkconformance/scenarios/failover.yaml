- name: after a kill the requests go to the next replica
  ignores_watches: true
  steps:
    - hold_requests: 0
    - start: {message: "m#", count: 3}
    - wait_for_attempt_count: 3
    - set_leader: 1
    - kill: 0
    - wait_for_results: {in_call_order: true}
    - expect_traffic: {nodes: [0, 0, 0, 1, 1, 1]}
    - run: {operation: read, messages: [m0, m1, m2]}

- name: the next replica holds a request and then redirects it
  ignores_watches: true
  steps:
    - hold_requests: 1
    - kill: 0
    - start: {}
    - wait_for_attempt_count: 1
    - set_leader: 2
    - release_requests: 1
    - wait_for_results: {}
    - expect_traffic: {nodes: [1, 2]}

- name: an announcement moves the requests from a silent leader
  steps:
    - pause: 0
    - start: {message: "m#", count: 3}
    - wait_for_attempt_count: 3
    - set_leader: 2
    - wait_for_results: {in_call_order: true}
    - expect_traffic: {nodes: [0, 0, 0, 2, 2, 2]}
    - run: {operation: read, messages: [m0, m1, m2]}

- name: an announcement moves the requests from a former leader that answers pings
  steps:
    - respond: [{is_lost: true, is_applied: true}, {is_lost: true}]
    - start: {message: "m#", count: 2}
    - wait_for_attempt_count: 2
    - set_leader: 2
    - wait_for_results: {in_call_order: true}
    - run: {operation: read, messages: [m0, m1]}

- name: a watch is renewed after its answer
  steps:
    - hold_requests: 0
    - start: {}
    - set_leader: 2
    - wait_for_results: {}
    - hold_requests: 2
    - start: {}
    - set_leader: 1
    - wait_for_results: {}
    - release_requests: 2
    - hold_requests: 1
    - start: {}
    - set_leader: 2
    - wait_for_results: {}

- name: a follower reveals a new replica that has replaced a silent leader
  is_cold: true
  endpoints: [0]
  steps:
    - set_replicas: [0, 1]
    - run: {}
    - pause: 0
    - start: {}
    - wait_for_attempt_count: 2
    - set_replicas: [0, 1, 2]
    - set_leader: 2
    - wait_for_results: {}
    - expect_traffic: {nodes: [0, 0, 2]}

- name: without announcements a silent leader is left after an unanswered ping
  ignores_watches: true
  steps:
    - pause: 0
    - set_leader: 2
    - run: {}
    - expect_traffic: {nodes: [0, 1, 2], ping_count: [1, 1]}

- name: a partition without a leader is tried by one request at a time
  ignores_watches: true
  steps:
    - set_leader: -1
    - start: {}
    - wait_for_attempt_count: 6
    - expect_traffic: {attempts: [{}, {}, {}, {min_delay_ms: 49}, {min_delay_ms: 99}, {min_delay_ms: 199}]}
    # All calls follow a request that is unanswered for one backoff, so they start when that has its maximum.
    - wait_for_attempt_count: 3
    - start: {session: "s#", count: 500}
    - wait_for_attempt_count: 5
    - sleep: 1s
    - expect_traffic: {attempt_count: [5, 10]}
    - set_leader: 1
    - wait_for_results: {}
    - expect_traffic: {attempt_count: [500, 505]}

- name: a leader that fails every request is tried by one request at a time
  is_cold: true
  steps:
    - set_replicas: [0]
    - respond: [{error: unavailable, is_repeated: true}]
    - start: {}
    - wait_for_attempt_count: 9
    - start: {session: "s#", count: 500}
    - wait_for_attempt_count: 11
    - sleep: 1s
    - expect_traffic: {attempt_count: [11, 16]}
    - respond: []
    - wait_for_results: {}

- name: a partition without a leader is watched on every replica
  steps:
    - set_leader: -1
    - start: {}
    - wait_for_attempt_count: 5
    # Only an announcement can now name the leader, unless the next attempt happens to reach it.
    - hold_requests: 0
    - hold_requests: 2
    - set_leader: 1
    - wait_for_results: {}
