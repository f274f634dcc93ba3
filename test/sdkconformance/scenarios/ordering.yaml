- name: an attempt names the earlier writes up to a generated commit ID
  steps:
    - hold_requests: 0
    - start: {count: 2}
    - start: {commit_id: own}
    - start: {}
    - wait_for_attempt_count: 4
    - release_requests: 0
    - wait_for_results: {in_call_order: true}
    - expect_traffic: {attempts: [{preceding: []}, {preceding: [0]}, {preceding: [1]}, {preceding: [2, 1]}]}

- name: later commits wait for a refused one
  steps:
    - respond: [{error: buffer_full}]
    - start: {message: "m#", count: 4}
    - wait_for_results: {in_call_order: true}
    - run: {operation: read, messages: [m0, m1, m2, m3]}

- name: a retry does not undo a later delete
  steps:
    - respond: [{error: buffer_full, retry_after_ms: 100}]
    - start: {message: a}
    - run: {operation: delete}
    - run: {operation: read, error: not_found}

- name: a replay does not let a later commit overtake
  steps:
    - run: {message: replayed, commit_id: turn-1}
    - respond: [{error: buffer_full, retry_after_ms: 100}]
    - start: {message: a}
    - start: {message: replayed, commit_id: turn-1}
    - run: {message: b}
    - run: {operation: read, messages: [replayed, a, b]}

- name: a success waits for an earlier unknown outcome
  steps:
    - respond: [{}, {error: outcome_unknown, is_applied: true}]
    - hold_requests: 0
    - start: {message: "m#", count: 3}
    - wait_for_attempt_count: 3
    - release_requests: 0
    - wait_for_results: {in_call_order: true}
    - run: {operation: read, messages: [m0, m1, m2]}

- name: a queue of failing commits is resent at most once
  steps:
    - run: {count: 500, expected_version: 7, error: version_conflict}
    - expect_traffic: {attempt_count: [500, 1000]}

- name: a delete proceeds after a commit that a full buffer has failed
  steps:
    - respond: [{error: buffer_full, retry_after_ms: 600000}]
    - hold_requests: 0
    - start: {error: buffer_full}
    - start: {operation: delete}
    - wait_for_attempt_count: 2
    - release_requests: 0
    - wait_for_results: {}
