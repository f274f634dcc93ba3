# A prune deleted the backup that a restore was copying

- **Found by:** the tester of known issues.
- **Symptom:** The restore failed with "damaged objects", and the only copy of a session was gone.
- **Cause:** Restores held no lease.
- **Fix:** `restore` and `restore-sessions` hold the shared lease of a backup, which older releases respect too. With read-only credentials
  no lease is possible: the restore warns, and never completes from a deleted backup.
- **Cost:** One PUT per minute. A prune fails during a restore and for 20 minutes after a killed one, and a restore fails during a prune.
- **Test:** `TestRestoreExcludesPrunesButNoBackups`.
