# `extract --store` printed a session that the restored cluster had erased

- **Found by** the tester of the core.
- **Symptom:** an unflushed commit replaced the messages of a flushed session, and a client deleted the session after the restore. Once the tombstone was gone, `extract --store` printed the session and exited with 0.
- **Cause:** a missing head was a conflict only if the logs kept older messages or their first live write was flushed. A replacement, a trim of all older messages, an append to an empty session, and a creation after an unflushed delete all looked like a new session.
- **Fix:** the first record, or a snapshot's `PreviousHead`, shows whether the session existed. A missing head is then a conflict, unless a delete in the logs may have been flushed.
- **Tests:** `TestReplacementConflictsWithErasure` and `TestSnapshotReplacementConflictsWithErasure`.
- **Cost:** if `--store` comes from a backup that precedes a session's flushed creation, a replacement is skipped and named, as an append already was. `extract` without `--store` prints it.
- **Second fix:** that evidence cannot be complete. One commit with `truncate_from` 0 and a positive `trim_before` has the same log record as a creation with that trim, and a client can create and delete a session after the restore. So `extract --store` skips and names every session that the bucket lacks or has recreated, unless the operator selects it. Another field in the record was rejected, because it would cover only the first case. The evidence still keeps provably removed sessions out of `--include-new-sessions`.
- **Cost of the second fix:** the usual extraction directly after a restore needs `--include-new-sessions`, and otherwise exits with 1.
- **Test:** `TestSessionThatTheBucketLacksOrHasRecreatedNeedsASelection`.
