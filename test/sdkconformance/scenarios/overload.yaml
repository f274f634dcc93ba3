- name: a refusal is retried at the same node with backoff
  steps:
    - respond: [&refusal {error: unavailable, retry_after_ms: 1}, *refusal, {error: buffer_full}, *refusal]
    - run: {}
    - expect_traffic:
        nodes: [0, 0, 0, 0, 0]
        attempts: [{}, {min_delay_ms: 50}, {min_delay_ms: 100}, {min_delay_ms: 200}, {min_delay_ms: 400}]

- name: a retry waits for retry_after_ms
  steps:
    - respond: [{error: unavailable, retry_after_ms: 400}]
    - run: {}
    - expect_traffic: {nodes: [0, 0], attempts: [{}, {min_delay_ms: 400}]}

- name: a refusal is final if its delay exceeds the timeout
  steps:
    - respond: [{error: buffer_full, retry_after_ms: 600000}, {error: unavailable, retry_after_ms: 600000}]
    - run: {timeout_ms: 300000, error: buffer_full}
    - run: {timeout_ms: 300000, error: unavailable}
    - expect_traffic: {nodes: [0, 0]}

- name: a growing backlog waits through a long overload
  steps:
    - respond: [{error: unavailable, retry_after_ms: 10, is_repeated: true}]
    - start: {session: "a#", count: 50}
    - sleep: 250ms
    - start: {session: "b#", count: 50}
    - sleep: 250ms
    - start: {session: "c#", count: 50}
    - sleep: 250ms
    - start: {session: "d#", count: 50}
    - wait_for_attempt_count: 1200
    - respond: []
    - wait_for_results: {}

- name: a slow node gets no further request, and each follower one watch
  is_cold: true
  endpoints: [0]
  steps:
    - hold_requests: 0
    - start: {session: "a#", count: 100}
    - wait_for_watch_count: 2
    - sleep: 3500ms
    - release_requests: 0
    - wait_for_results: {}
    - expect_traffic: {attempt_count: [100, 100], watch_count: [2, 2], connection_count: [3, 4], ping_count: [1, 3]}
    - hold_requests: 0
    - start: {session: "b#", count: 100}
    - sleep: 400ms
    - release_requests: 0
    - wait_for_results: {}
    - expect_traffic: {attempt_count: [100, 100], watch_count: [0, 0], connection_count: [0, 0], ping_count: [0, 1]}

- name: an overload refusal is final if its delay exceeds half of the timeout
  steps:
    - respond: [{error: unavailable, retry_after_ms: 160000}]
    - run: {timeout_ms: 300000, error: unavailable}
    - expect_traffic: {nodes: [0]}

- name: withheld credit keeps writes and reads in the client, and later responses enlarge the window
  steps:
    - respond: [{withholds_credit: true}]
    - run: {}
    - hold_requests: 0
    - start: {session: "a#", count: 50}
    - start: {operation: read, messages: [""]}
    - wait_for_attempt_count: 2
    - sleep: 200ms
    - expect_traffic: {attempt_count: [2, 2]}
    - release_requests: 0
    - wait_for_results: {}
    - expect_traffic: {attempt_count: [50, 50]}
    - hold_requests: 0
    - start: {session: "b#", count: 60}
    - wait_for_attempt_count: 51
    - sleep: 200ms
    - expect_traffic: {attempt_count: [51, 51]}
    - release_requests: 0
    - wait_for_results: {}

- name: a call without credit is refused after half of its timeout, and the newest call is then sent first
  steps:
    - respond: [{withholds_credit: true, is_repeated: true}]
    - run: {}
    - hold_requests: 0
    - start: {session: a}
    - wait_for_attempt_count: 2
    - start: {session: older, timeout_ms: 100000}
    - start: {session: "b#", count: 20, timeout_ms: 2000, error: unavailable}
    - start: {session: newer, timeout_ms: 300000}
    - wait_for_results: {pending_count: 3}
    - release_requests: 0
    - wait_for_results: {}
    - expect_traffic:
        attempt_count: [4, 4]
        attempts: [{}, {}, {timeout_ms: [200000, 300000]}, {timeout_ms: [1, 100000]}]

- name: the writes to a session keep their order in a window
  steps:
    - respond: [{withholds_credit: true}, {}, {}, {withholds_credit: true}, {}, {withholds_credit: true}]
    - run: {session: other}
    - start: {message: "#", count: 30}
    - wait_for_results: {in_call_order: true}
    - expect_traffic: {attempt_count: [31, 31]}

- name: waiting calls follow a new leader
  steps:
    - respond: [{withholds_credit: true}]
    - run: {}
    - pause: 0
    - start: {session: "a#", count: 20}
    - wait_for_watch_count: 2
    - set_leader: 1
    - wait_for_results: {}

- name: a silent partition gets no further write, and the waiting calls use their whole timeout
  steps:
    - hold_requests: 0
    - start: {session: "a#", count: 3, timeout_ms: 60000}
    - wait_for_watch_count: 2
    - sleep: 500ms
    - start: {session: "b#", count: 20, timeout_ms: 6000}
    - wait_for_attempt_count: 4
    - sleep: 3200ms
    - expect_traffic: {attempt_count: [4, 4]}
    - release_requests: 0
    - wait_for_results: {}
    - expect_traffic: {attempt_count: [19, 19]}
