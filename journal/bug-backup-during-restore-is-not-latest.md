# A backup that overlapped a restore of its source was ordered first

- **Found by:** the tester of the operator's tools.
- **Symptom:** `recover --from-bucket` ended during a backup, which succeeded. `--backup latest` then restored the previous backup, with a deleted session.
- **Cause:** the record had the owner from the backup's start, and the manifests of the next cluster, whose log indexes start at 0.
- **Fix:** the backup reads the owner again after its last read of the source, and adds no record if that has changed.
- **Rejected:** recording the new owner, which would bypass `--confirm-source`.
- **Cost:** one GET and one LIST. The repetition reuses the copied objects.
- **Test:** `TestBackupFailsIfItsSourceIsRestoredMeanwhile`.
