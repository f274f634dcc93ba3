# An interrupted Python writer dropped appends, or hung

- **Found by:** the tester of the clients.
- **Symptom:** after a `KeyboardInterrupt`, `close_session` succeeded without a whole batch, or never returned.
- **Cause:** the buffer derived each sequence from two counts, which an exception could separate. It could also leave its lock held, or lose
  the callback that completes batches.
- **Fix:** a batch gets its sequence when it is created. Every state change fails the writer with `OutcomeUnknownError` if an exception
  interrupts it. A queue of events replaces the lock, and a failure wakes all of them. No `try` covers the first instruction of a loop's
  callback, so a waiting call also completes batches itself, at once and then every second.
- **Cost:** a timer while a call waits.
- **Rejected:** making each step idempotent, so that the writer survives. An interrupted dispatcher fails its calls anyway.
- **Tests:** `test_interrupted_writer_stores_every_accepted_append_or_fails` raises at every point of the buffer in turn.
