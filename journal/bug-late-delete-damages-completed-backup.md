# A late DELETE of `backup delete` damaged the next backup

- **Found by:** a tester of the fixes to import, backup and the change feed.
- **Symptom:** Every command exited with 0, but `latest` had 0 of 50 sessions.
- **Cause:** The next backup wrote the deleted keys again, and a failed attempt of the DELETE took effect afterwards.
- **Fix:** A deleted newest backup counts as an unfinished one, whose objects stay until another completes. `delete --all` writes a marker
  before it deletes objects, and removes it only if the outcome of every attempt is known. A backup refuses a prefix with that marker.
- **Cost:** The objects of a deleted newest backup stay longer. After a failed request or an interruption of `delete --all`, backups need
  another prefix.
- **Test:** `TestLateDeleteOfTheNewestBackupDamagesNoLaterOne`, `TestBackupRefusesAPrefixWithAnUnconfirmedDelete`.
