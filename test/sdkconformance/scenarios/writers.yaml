# The rules of docs/writers.md. The first acquisition of a scenario gets epoch 1002.

- name: a sequence has no commit ID and names no predecessor
  steps:
    - run: {acquire_writer: true}
    - hold_requests: 0
    - start: {}
    - start: {writer_epoch: 1002, sequence: 1}
    - start: {writer_epoch: 1002, sequence: 2}
    - wait_for_attempt_count: 4
    - release_requests: 0
    - wait_for_results: {in_call_order: true}
    - expect_traffic: {sequences: [0, 0, 1, 2], attempts: [{}, {preceding: []}, {preceding: [1]}, {preceding: []}]}

- name: another write waits for a sequence
  steps:
    - run: {acquire_writer: true, message: a}
    - respond: [{error: buffer_full, retry_after_ms: 100}]
    - start: {writer_epoch: 1002, sequence: 1, message: b}
    - run: {message: c}
    - run: {operation: read, messages: [a, b, c]}

- name: a gap is the result of a commit without a predecessor
  steps:
    - run: {acquire_writer: true}
    - run: {writer_epoch: 1002, sequence: 2, error: sequence_gap}
    - expect_traffic: {sequences: [0, 2]}

- name: a retried acquisition has one epoch
  steps:
    - respond: [{error: outcome_unknown, is_applied: true}]
    - run: {operation: acquire_writer}
    - run: {writer_epoch: 1002}
    - run: {operation: append, message: a}
    - run: {operation: flush_writer}

- name: fencing and closing are conclusive for a commit ID with an epoch
  steps:
    - run: {acquire_writer: true}
    - respond: [{error: outcome_unknown}]
    - run: {writer_epoch: 1001, error: writer_fenced}
    - respond: [{error: outcome_unknown}]
    - run: {operation: delete, writer_epoch: 1001, error: writer_fenced}
    - run: {close: true}
    - respond: [{error: outcome_unknown}]
    - run: {writer_epoch: 1002, error: session_closed}
    - respond: [{error: outcome_unknown}]
    - run: {error: outcome_unknown}

- name: a writer pipelines four commits and batches the rest
  steps:
    - run: {operation: acquire_writer}
    - hold_requests: 0
    - run: {operation: append, message: m0}
    - wait_for_attempt_count: 2
    - run: {operation: append, message: m1}
    - wait_for_attempt_count: 3
    - run: {operation: append, message: m2}
    - wait_for_attempt_count: 4
    - run: {operation: append, message: m3}
    - wait_for_attempt_count: 5
    - run: {operation: append, message: "n#", count: 3}
    - release_requests: 0
    - run: {operation: close_session, message: last}
    - expect_traffic: {sequences: [0, 1, 2, 3, 4, 5, 6]}
    - run: {operation: read, messages: [m0, m1, m2, m3, n0, n1, n2, last]}
    - run: {error: session_closed}

- name: a writer resends the commits after a refused one
  steps:
    - run: {operation: acquire_writer}
    - respond: [{error: buffer_full, retry_after_ms: 10}]
    - hold_requests: 0
    - run: {operation: append, message: a}
    - wait_for_attempt_count: 2
    - run: {operation: append, message: b}
    - wait_for_attempt_count: 3
    - release_requests: 0
    - run: {operation: flush_writer}
    - expect_traffic: {sequences: [0, 1, 2, 1, 2]}
    - run: {operation: read, messages: [a, b]}

- name: a writer stores each message once through a failover
  steps:
    - run: {operation: acquire_writer}
    - respond: [{is_lost: true, is_applied: true}, {is_lost: true}]
    - run: {operation: append, message: a}
    - wait_for_attempt_count: 2
    - run: {operation: append, message: b}
    - wait_for_attempt_count: 3
    - set_leader: 1
    - kill: 0
    - run: {operation: append, message: c}
    - run: {operation: flush_writer}
    - run: {operation: read, messages: [a, b, c]}

- name: a fenced writer fails for good and does not acquire again
  steps:
    - run: {operation: acquire_writer}
    - run: {operation: delete}
    - run: {operation: append}
    - run: {operation: flush_writer, error: writer_fenced}
    - run: {operation: append, error: writer_fenced}
    - run: {operation: close_session, error: writer_fenced}
    - expect_traffic: {sequences: [0, 0, 1]}
    - run: {operation: read, error: not_found}

- name: a writer that is fenced after an unknown outcome reports that outcome
  steps:
    - run: {operation: acquire_writer}
    - respond: [{error: outcome_unknown, is_applied: true}, {error: writer_fenced, is_repeated: true}]
    - run: {operation: append}
    - run: {operation: flush_writer, error: outcome_unknown, is_fenced: true}

- name: a writer whose session is closed knows what was stored
  steps:
    - run: {operation: acquire_writer}
    - run: {close: true, message: stop}
    - respond: [{error: outcome_unknown}]
    - run: {operation: append, message: a}
    - run: {operation: flush_writer, error: session_closed}
    - run: {operation: read, messages: [stop]}

- name: the first failed batch decides the error of a writer
  steps:
    - run: {operation: acquire_writer, timeout_ms: 3000}
    - respond: [{is_lost: true}, {error: permission_denied}, {is_lost: true, is_repeated: true}]
    - run: {operation: append}
    - wait_for_attempt_count: 2
    - run: {operation: append}
    - run: {operation: flush_writer, error: outcome_unknown}

- name: an idle writer sends nothing
  steps:
    - run: {operation: acquire_writer}
    - run: {operation: append}
    - run: {operation: flush_writer}
    - expect_traffic: {sequences: [0, 1]}
    - sleep: 500ms
    - run: {operation: flush_writer}
    - expect_traffic: {attempt_count: [0, 0]}

- name: a repeated commit ID yields no second writer of one epoch
  steps:
    - run: {operation: acquire_writer, commit_id: job}
    - run: {operation: append, message: a}
    - run: {operation: flush_writer}
    - run: {operation: acquire_writer, commit_id: job}
    - run: {operation: append, message: b, error: writer_fenced}
    - run: {operation: flush_writer, error: writer_fenced}
    - run: {operation: acquire_writer}
    - run: {operation: append, message: b}
    - run: {operation: flush_writer}
    - run: {operation: read, messages: [a, b]}

- name: an acquisition whose commit ID is stored never reports that it had no effect
  steps:
    - respond: [{}, {error: permission_denied}]
    - run: {operation: acquire_writer, commit_id: job, error: outcome_unknown}
    - run: {operation: acquire_writer, commit_id: job}
    - run: {operation: append, message: a}
    - run: {operation: flush_writer}
    - run: {operation: read, messages: [a]}

- name: both commits of an acquisition share its timeout
  steps:
    - hold_requests: 0
    - start: {operation: acquire_writer, commit_id: job}
    - wait_for_attempt_count: 1
    - sleep: 200ms
    - release_requests: 0
    - wait_for_results: {}
    - expect_traffic: {attempts: [{}, {timeout_ms: [1, 29850]}]}

- name: a used sequence succeeds only with its content
  steps:
    - run: {acquire_writer: true, message: a}
    - run: {writer_epoch: 1002, sequence: 1, message: b}
    - run: {writer_epoch: 1002, sequence: 1, message: b}
    - run: {writer_epoch: 1002, sequence: 1, message: c, error: commit_id_reused}
    - run: {operation: read, messages: [a, b]}

- name: a ninth sequence waits so that each one in flight can be retried
  steps:
    - run: {acquire_writer: true, message: a}
    - respond: [{is_lost: true, is_applied: true, is_repeated: true}]
    - start: {writer_epoch: 1002, sequence: 1, message: m1}
    - start: {writer_epoch: 1002, sequence: 2, message: m2}
    - start: {writer_epoch: 1002, sequence: 3, message: m3}
    - start: {writer_epoch: 1002, sequence: 4, message: m4}
    - start: {writer_epoch: 1002, sequence: 5, message: m5}
    - start: {writer_epoch: 1002, sequence: 6, message: m6}
    - start: {writer_epoch: 1002, sequence: 7, message: m7}
    - start: {writer_epoch: 1002, sequence: 8, message: m8}
    - start: {writer_epoch: 1002, sequence: 9, message: m9}
    - wait_for_attempt_count: 9
    - sleep: 50ms
    - respond: [{}]
    - close_connections: 0
    - wait_for_results: {in_call_order: true}
    - run: {operation: read, messages: [a, m1, m2, m3, m4, m5, m6, m7, m8, m9]}

- name: an invalid call of a writer fails alone
  steps:
    - run: {operation: acquire_writer}
    - run: {operation: commit_metadata, message: "{", error: invalid_argument}
    - run: {operation: commit_metadata, message: " null", error: invalid_argument}
    - run: {operation: commit_metadata, message: "[NaN]", error: invalid_argument}
    - run: {operation: commit_metadata, message: '{"a": "\ud800", "a": 1}', error: invalid_argument}
    - run: {operation: commit_metadata, message: '["\ud83d\ude00", "\\ud800", 1e999]'}
    - run: {operation: close_session, message: a}
    - run: {operation: append, error: invalid_argument}
    - expect_traffic: {sequences: [0, 1, 2]}
