# A restore or a backup used an earlier retention after the loss of a settings object

- **Found by:** the tester of the operator's tools.
- **Symptom:** the bucket lost the revision that had turned the retention off. A cluster restored from it, or from its next backup, deleted all sessions.
- **Cause:** only the object itself showed that its revision had existed, so readers took the previous one as the newest. The controller read
  the bucket only once per term.
- **Fix:** each revision has a copy under `latest/settings/`, and `settings set` succeeds only after both PUTs. All readers take the highest
  revision of either prefix, from whichever object is intact. The controller [writes both again](bug-recover-reverts-retention.md) if one is
  missing, which also adds the copy after an upgrade. A backup keeps the same cluster's previous backup's revision if that is higher.
- **Rejected:** one key for the newest revision, which a late PUT could set back. A key under `settings/` would be lost with that prefix.
- **Cost:** one more PUT per revision, and one more LIST and GET per minute.
- **Limit:** a bucket that has lost both objects equals that of an earlier time. A controller leader of 0.3.0 writes no copy.
- **Tests:** `TestRestoreUsesCopyOfLostSettingsRevision`, `TestFirstBackupUsesTheCopyOfDamagedSettings`,
  `TestBackupReportsDamagedSettingsAndKeepsThePreviousCopy`.
