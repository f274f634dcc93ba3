# A Python writer that the garbage collector closed blocked every client

- **Found by:** the tester of the clients.
- **Symptom:** every later call hung beyond its timeout.
- **Cause:** the writer's methods lacked the check that keeps the I/O thread from waiting for itself.
- **Fix:** they and the wait of a watch now make that check.
- **Cost:** such a `close` fails, and the buffered batches are still sent.
- **Tests:** `test_writer_on_the_io_thread_fails_and_blocks_no_other`.
