# A node without inodes led partitions that it could not serve

- **Found by:** the tester of partial failures.
- **Symptom:** Commits and reads got `unavailable`, and status had no problem.
- **Cause:** A refused index file was only logged.
- **Fix:** It is an impairment until the file is stored, and status reports `disk_failing`. See [the handover
  rule](bug-leader-without-store-keeps-leadership.md).
- **Cost:** None.
- **Test:** `TestLeaderThatCannotStoreIndexFilesHandsOver`.
