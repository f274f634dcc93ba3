# An interrupted backup became "latest" without its objects

- **Found by:** the tester of backups.
- **Symptom:** The PUT of its record took effect after a prune, and the restore of `latest` failed.
- **Cause:** Any record counted as a completed backup.
- **Fix:** A pending marker hides the record until it has a catalog key. A prune writes a permanent aborted marker before it deletes
  anything.
- **Cost:** One PUT and one DELETE per backup, and one permanent key per failed backup. Older releases ignore the markers. A duplicate PUT
  that arrives after its completed backup has expired can still list that backup again, but never as `latest`.
- **Test:** `TestLateCallsOfAnInterruptedBackupAndItsPruneDamageNoBackup`.
