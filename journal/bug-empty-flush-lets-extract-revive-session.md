# After a flush without sessions, `extract` printed an erased session as new

- **Found by:** the tester of the operator's tools, by reading. The reviewer of `extract` reproduced it.
- **Symptom:** a partition's last flush had only the delete of a missing session. `extract --include-new-sessions` of older disks printed a session that the bucket had flushed and erased.
- **Cause:** that flush set the manifest's `last_commit_time` to 0, so no earlier write counted as flushed. The same value bounds `--last-complete`.
- **Fix:** such a flush keeps the time.
- **Rejected:** the maximum of all flushes, which one fast clock would keep in the future.
- **Limit:** a manifest of an earlier release keeps its 0 until the next flush with a session.
- **Test:** `TestFlushWithoutSessionsKeepsEarlierWritesFlushed`.
