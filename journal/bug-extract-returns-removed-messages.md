# `extract --store` printed removed messages

- **Found by:** the tester of recovery.
- **Symptom:** an old log had an append that a flushed truncation had removed. The import stored it again.
- **Cause:** a later head in the bucket was a conflict only if the log itself had a removal.
- **Fix:** so is a later truncation or replacement, or a trim beyond the start of the log's messages.
- **Cost:** a session that a client has created again after a restore is skipped too, and named.
- **Remaining:** a session that was created in the log, then deleted and fully erased, looks like an unflushed one.
- **Test:** `TestAppendConflictsWithLaterRemovalInBucket`.
