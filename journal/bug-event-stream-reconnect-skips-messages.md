# An event stream skipped messages after a node's restart

- **Found by:** the tester of known limits.
- **Symptom:** a stream with `last_count=1` on a missing session delivered one of three messages after reconnecting.
- **Cause:** it had sent no cursor, so `last_count` applied again.
- **Fix:** the first event of a missing session is an empty page with its cursor.
- **Cost:** one event. A node of 0.3.0 answers that cursor with `invalid_argument`.
- **Test:** `TestEventStreamOfMissingSessionHasCursor`.
