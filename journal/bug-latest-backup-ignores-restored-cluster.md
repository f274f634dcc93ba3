# A prune deleted the backup of a restored cluster

- **Found by:** the tester of recovery.
- **Symptom:** after a recovery, a rollback of the bucket and a restore, `latest` named the abandoned cluster's backup.
- **Cause:** the recovery and the restore took the same generation, so the catalog compared log indexes, which a restore resets.
- **Fix:** backups are ordered and compared by their cluster's generation. A recovery continues the log indexes.
- **Test:** `TestBackupOfRestoredClusterFollowsThatOfRecoveredPredecessor`.
