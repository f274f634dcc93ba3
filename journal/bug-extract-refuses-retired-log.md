# `extract` output nothing from a log that was retired for damage

- **Found by** the tester who reviewed the code.
- **Symptom:** two logs had one wrong bit each, in different entries. `extract` printed none of their 200 commits.
- **Cause:** it opened the logs as a node does, which refuses any damage and also writes a boot record.
- **Fix:** a read-only open replays what is intact. A damaged entry comes from another log with the same index and term. A range with an
  entry that no log has is incomplete, and a log that has lost record headers does not count as a replica.
- **Test:** `extract`: `TestRangeIsCompleteOnlyWithEveryAcknowledgedWrite`.
