# `recover --from-bucket` deleted the damaged logs

- **Found by:** the tester of recoveries.
- **Symptom:** All WALs had one damaged byte, and `extract` could read every unflushed commit. Seconds after the command that
  status named, the logs were gone.
- **Cause:** A log that does not open was retired under the cluster ID 0, and only a known, different ID kept it.
- **Fix:** A node reads each retired log before it deletes it, and keeps one with unflushed writes that its cluster does not
  continue. [last-copies.md](last-copies.md) has the rule.
- **Cost:** One read of the retired log, in the background.
- **Rejected:** Keeping every log with the ID 0: each damaged disk would need an operator, and delay erasures.
- **Tests:** `TestRecoverFromBucketKeepsDamagedLogsWithUnflushedCommits`, `TestOldDiskKeepsCommitThatSurvivorLacks`.
