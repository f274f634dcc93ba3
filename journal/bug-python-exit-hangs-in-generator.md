# A Python process with a suspended generator never exited

- **Found by:** the tester of the clients.
- **Symptom:** the generator's `with` block was left during the interpreter's shutdown, and `close` blocked.
- **Cause:** it waited for the I/O thread, which can no longer run then.
- **Fix:** the same check refuses every wait while `sys.is_finalizing()`. Closing a client does not wait then.
- **Cost:** none.
- **Tests:** `test_process_exits_with_a_suspended_generator`.
