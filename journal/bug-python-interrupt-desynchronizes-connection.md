# After `KeyboardInterrupt`, an `AsyncClient`'s reads kept timing out

- **Found by:** the tester of clients.
- **Symptom:** later reads got no response on a healthy cluster.
- **Cause:** the exception discarded received bytes or interrupted the bookkeeping, and the connection stayed in use.
- **Fix:** an unexpected exception in a connection or the dispatcher closes all streams and fails the pending calls.
- **Cost:** concurrent calls fail too, writes with `outcome_unknown`. A call passes two more Python frames.
- **Test:** `test_client_works_after_keyboard_interrupt`.
