# A signal handler's `TimeoutError` made a stored commit `UnavailableError`

- **Found by:** the tester of the clients.
- **Symptom:** the handler's exception vanished, and a stored commit failed at its timeout as having no effect.
- **Cause:** the connection took every `OSError` for a failure of its socket, also one from the middle of the dispatcher's state change.
- **Fix:** any exception in a callback of the connection is an interruption, whatever its type. So is an `OSError` without `errno` anywhere.
  A writer's `flush` that cannot wait, as on a closed loop, now reports `OutcomeUnknownError` if a batch is unacknowledged.
- **Cost:** none. An `OSError` with `errno` that a handler raises between the socket calls still counts as a failed connection, whose writes
  are retried.
- **Tests:** `test_os_error_of_a_handler_leaves_the_outcome_of_a_commit_unknown`,
  `test_flush_on_a_closed_loop_does_not_claim_that_appends_had_no_effect`.
