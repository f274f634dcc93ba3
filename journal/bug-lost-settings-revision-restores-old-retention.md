# A backup stored an earlier retention after the loss of a settings object

- **Found by:** the tester of the operator's tools.
- **Symptom:** the bucket lost the revision that had turned the retention off. The cluster restored from the next backup deleted all sessions.
- **Cause:** the backup copied the last listed revision without any check, and the controller read the bucket only once per term.
- **Fix:** the controller [stores a missing revision again](bug-recover-reverts-retention.md). A backup reports a corrupt revision, or one below
  that of the same cluster's previous backup, and keeps that backup's copy.
- **Open:** without a running cluster or an earlier backup, nothing shows that the newest revision is missing. `init --restore` then succeeds,
  and the earlier retention deletes sessions: `test/knownbugs/recovery/lost-settings-revision-restores-old-retention.py`, which is expected
  to fail. A fix needs a second record of each revision in the bucket, and was not attempted.
- **Test:** `TestBackupReportsDamagedSettingsAndKeepsThePreviousCopy`.
