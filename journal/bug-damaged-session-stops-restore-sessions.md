# A damaged session stopped restore-sessions for all others

- **Found by:** the tester of backups.
- **Symptom:** Each run ended at the first session with `data_loss`.
- **Cause:** That error counted as a failure of the cluster.
- **Fix:** It is reported for its session, and the import continues.
- **Cost:** None.
- **Test:** `TestDamagedSessionEndsNoImport`.
