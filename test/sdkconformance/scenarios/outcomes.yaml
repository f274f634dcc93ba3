- name: a lost response is resolved by a retry with the same commit ID
  steps:
    - respond: [{is_lost: true, is_applied: true}]
    - start: {message: a, expected_version: 0}
    - wait_for_attempt_count: 1
    - sleep: 50ms
    - close_connections: 0
    - wait_for_results: {}
    - run: {operation: read, messages: [a]}

- name: an own commit ID carries the age of its first unknown attempt
  ignores_watches: true
  steps:
    - respond: [{error: buffer_full, retry_after_ms: 300}, {is_lost: true}]
    - start: {commit_id: own}
    - wait_for_attempt_count: 2
    - sleep: 500ms
    - close_connections: 0
    - wait_for_results: {}
    - expect_traffic:
        nodes: [0, 0, 1, 0]
        attempts:
          - {call_ms: [0, 0]}
          - {call_ms: [0, 0], connection_ms: [299, 60000]}
          - {call_ms: [499, 30000]}
          - {call_ms: [499, 30000]}

- name: an expired commit ID is not retried
  steps:
    - respond: [{error: outcome_unknown, is_expired: true}]
    - run: {commit_id: own, error: outcome_unknown}
    - run: {}
    - expect_traffic: {nodes: [0, 0]}

# A gateway's first attempt was applied, and its retry reached the leader after the deduplication window.
- name: a delayed refusal of an applied commit is not retried
  ignores_watches: true
  steps:
    - respond: [{error: outcome_unknown, is_expired: true, is_applied: true}]
    - hold_requests: 0
    - start: {message: a, error: outcome_unknown}
    - wait_for_attempt_count: 1
    - sleep: 300ms
    - release_requests: 0
    - wait_for_results: {}
    - expect_traffic: {nodes: [0]}
    - run: {operation: read, messages: [a]}

# A client whose clocks stop during a suspension measures no delay before the same refusal.
- name: an immediate refusal of the time in a generated commit ID is not retried
  steps:
    - respond: [{error: outcome_unknown, is_expired: true, is_applied: true}]
    - run: {message: a, error: outcome_unknown}
    - run: {operation: read, messages: [a]}
    - respond: [{error: outcome_unknown, is_expired: true, is_applied: true}]
    - run: {operation: delete, error: outcome_unknown}
    - respond: [{error: invalid_argument, message: commit_id is dated 2100}]
    - run: {error: invalid_argument}
    - expect_traffic: {nodes: [0, 0, 0, 0]}

- name: a generated commit ID is not replaced after an unknown outcome
  steps:
    - respond: [{error: outcome_unknown}, {error: outcome_unknown, is_expired: true}]
    - run: {error: outcome_unknown}
    - respond: [{error: outcome_unknown}, {error: invalid_argument, message: commit_id is dated 2100}]
    - run: {error: outcome_unknown}

- name: an error after a definite refusal is final
  steps:
    - respond: [{error: not_leader}, {error: permission_denied}]
    - run: {error: permission_denied}
    - respond: [{error: buffer_full}, {error: version_conflict, current_version: 3}]
    - run: {expected_version: 0, error: version_conflict}

- name: an error after an unknown outcome is final only if no attempt can succeed
  steps:
    - respond: [{error: outcome_unknown}, {error: commit_id_reused}]
    - run: {error: outcome_unknown}
    - respond: [{error: outcome_unknown}, {error: commit_id_reused, is_expired: true}]
    - run: {error: commit_id_reused}
    - respond: [{error: outcome_unknown}, {error: version_conflict, current_version: 6}]
    - run: {expected_version: 5, error: version_conflict}
    - respond: [{error: outcome_unknown}, {error: version_conflict, current_version: 0}]
    - run: {expected_version: 5, error: version_conflict}
    - respond: [{error: outcome_unknown}, {error: version_conflict, current_version: 4}]
    - run: {expected_version: 5, error: outcome_unknown}
    - respond: [{error: outcome_unknown}, {error: version_conflict, current_version: 4}]
    - run: {expected_version: 0, error: outcome_unknown}
    - respond: [{error: outcome_unknown}, {error: invalid_argument}]
    - run: {error: outcome_unknown}
    - respond: [{error: outcome_unknown}, {error: permission_denied}]
    - run: {error: outcome_unknown}
    - expect_traffic: {attempt_count: [16, 16]}

- name: refusals do not resolve an unknown outcome
  steps:
    - respond: [{error: outcome_unknown}, {error: buffer_full, is_repeated: true}]
    - run: {timeout_ms: 1000, error: outcome_unknown}

- name: a timeout in flight leaves only a write unknown
  steps:
    - hold_requests: 0
    - start: {operation: read, timeout_ms: 1000, error: unavailable}
    - run: {timeout_ms: 1000, error: outcome_unknown}

- name: final errors are not retried
  steps:
    - respond: [{error: data_loss}, {error: store_unavailable}, {error: too_large}]
    - run: {operation: read, error: data_loss}
    - run: {operation: read, error: store_unavailable}
    - run: {error: too_large}
    - expect_traffic: {nodes: [0, 0, 0]}
