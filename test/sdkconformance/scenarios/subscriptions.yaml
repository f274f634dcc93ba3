- name: one request delivers the creation and every commit
  steps:
    - start: {operation: watch, messages: [a, b, c, closed]}
    - wait_for_subscriptions: [1]
    - apply: {messages: [a]}
    - apply: {messages: [b, c]}
    - apply: {close: true}
    - wait_for_results: {}
    - expect_traffic: {nodes: [0]}

- name: a watch continues from its position after the end of its subscription
  steps:
    - apply: {messages: [a]}
    - start: {operation: watch, messages: [a, b, c, d, closed]}
    - wait_for_subscriptions: [1]
    - apply: {messages: [b]}
    - hold_requests: 0
    - end_subscriptions: true
    - apply: {messages: [c]}
    - wait_for_attempt_count: 2
    - release_requests: 0
    - wait_for_subscriptions: [1]
    - apply: {messages: [d], close: true}
    - wait_for_results: {}

- name: a watch follows a kill
  steps:
    - start: {operation: watch, messages: [a, closed]}
    - wait_for_subscriptions: [1, 0]
    - kill: 0
    - set_leader: 1
    - wait_for_subscriptions: [0, 1]
    - apply: {messages: [a], close: true}
    - wait_for_results: {}

- name: an announcement moves a subscription from a silent leader
  steps:
    - start: {operation: watch, messages: [a, closed]}
    - wait_for_subscriptions: [1]
    - wait_for_watch_count: 2
    - pause: 0
    - set_leader: 2
    - apply: {messages: [a], close: true}
    - wait_for_results: {}
    - expect_traffic: {nodes: [0, 2]}

- name: a ping reveals the dropped connection of a subscription
  steps:
    - start: {operation: watch, messages: [a, closed]}
    - wait_for_subscriptions: [1]
    - drop_connections: 0
    - apply: {messages: [a], close: true}
    - wait_for_results: {}

- name: a truncation changes the history of a plain watch
  steps:
    - apply: {messages: [a, b]}
    - start: {operation: watch, messages: [a, b], error: history_changed}
    - wait_for_subscriptions: [1]
    - apply: {truncate_from: 1, messages: [c]}
    - wait_for_results: {}
    - wait_for_subscriptions: [0]

- name: a delete changes the history
  steps:
    - apply: {messages: [a]}
    - start: {operation: watch, with_truncations: true, messages: [a], error: history_changed}
    - wait_for_subscriptions: [1]
    - apply: {delete: true}
    - wait_for_results: {}
    - wait_for_subscriptions: [0]

- name: a truncation is delivered in a push and in a response
  steps:
    - apply: {messages: [a, b]}
    - start:
        operation: watch
        with_truncations: true
        messages: [a, b, truncate 1, c, d, e, truncate 3, f, closed]
        # A watcher reads again what was still queued at the end of its subscription.
        other_messages: [[a, b, truncate 1, c, d, f, closed], [a, b, truncate 1, c, truncate 2, d, f, closed]]
    - wait_for_subscriptions: [1]
    - apply: {truncate_from: 1, messages: [c]}
    - apply: {messages: [d, e]}
    - hold_requests: 0
    - end_subscriptions: true
    - apply: {truncate_from: 3, messages: [f], close: true}
    - release_requests: 0
    - wait_for_results: {}

# The first commit of every scenario has version 1.
- name: the version in a cursor limits a truncation
  steps:
    - apply: {session: a, messages: [a]}
    - apply: {session: a, messages: [b, c]}
    - apply: {session: a, truncate_from: 2, messages: [d], close: true}
    - run:
        {operation: watch, session: a, with_truncations: true, cursor: w1-d24ec4f1a98c6e5b-2-3-v3, messages: [truncate 2, d, closed]}
    - run:
        {operation: watch, session: a, with_truncations: true, cursor: w1-d24ec4f1a98c6e5b-2-3, messages: [truncate 1, b, d, closed]}
    - run: {operation: watch, session: a, cursor: w1-d24ec4f1a98c6e5b-2-3-v3, error: history_changed}

- name: metadata is delivered only when it changes
  steps:
    - apply: {messages: [a], metadata: "1"}
    - start: {operation: watch, with_metadata: true, messages: [metadata 1, a, metadata 2, b, closed]}
    - wait_for_subscriptions: [1]
    - apply: {metadata: "2"}
    - end_subscriptions: true
    - wait_for_subscriptions: [1]
    - apply: {messages: [b], close: true}
    - wait_for_results: {}

- name: a watch polls a node without subscriptions
  steps:
    - ignore_subscriptions: true
    - start: {operation: watch, messages: [a, b, closed]}
    - wait_for_attempt_count: 2
    - expect_traffic: {attempts: [{}, {wait_ms: [1000, 60000]}]}
    - apply: {messages: [a]}
    - apply: {messages: [b], close: true}
    - wait_for_results: {}

- name: a refused subscription is retried
  steps:
    - respond: [{error: unavailable, retry_after_ms: 100}]
    - start: {operation: watch, messages: [a, closed]}
    - wait_for_subscriptions: [1]
    - apply: {messages: [a], close: true}
    - wait_for_results: {}
    - expect_traffic: {nodes: [0, 0], attempts: [{}, {min_delay_ms: 100}]}

- name: a prefix watch resumes from its last cursor
  steps:
    - apply: {session: t/old}
    - start:
        {operation: watch_prefix, session: t/, skip_existing: true, limit: 3, messages: [changed t/a, deleted t/old, changed t/b]}
    - wait_for_subscriptions: [1]
    - apply: {session: other}
    - apply: {session: t/a}
    - hold_requests: 0
    - end_subscriptions: true
    - apply: {session: t/old, delete: true}
    - release_requests: 0
    - wait_for_subscriptions: [1]
    - apply: {session: t/b}
    - wait_for_results: {}
    - wait_for_subscriptions: [0]

- name: a prefix watch leaves a silent node
  steps:
    - apply: {session: t/a}
    - start: {operation: watch_prefix, session: t/, limit: 2, messages: [changed t/a, changed t/b]}
    - wait_for_subscriptions: [1]
    - wait_for_watch_count: 2
    - pause: 0
    - set_leader: 1
    - apply: {session: t/b}
    - wait_for_results: {}

- name: a truncation needs no request
  steps:
    - apply: {messages: [a, b]}
    - start: {operation: watch, with_truncations: true, messages: [a, b, truncate 1, c, d, closed]}
    - wait_for_subscriptions: [1]
    - hold_requests: 0
    - apply: {truncate_from: 1, messages: [c]}
    - apply: {messages: [d], close: true}
    - wait_for_results: {}

- name: a response reports a truncation after the end of a subscription
  steps:
    - apply: {messages: [a, b]}
    - start: {operation: watch, with_truncations: true, messages: [a, b, truncate 1, c, closed]}
    - wait_for_subscriptions: [1]
    - hold_requests: 0
    - end_subscriptions: true
    - apply: {truncate_from: 1, messages: [c], close: true}
    - release_requests: 0
    - wait_for_results: {}
