# A restore silently reset damaged settings

- **Found by:** the audit of the documented limits.
- **Symptom:** with one wrong bit in the newest `settings/` object, `init --restore` succeeded with the defaults, and `verify` passed.
- **Cause:** only the controller read the object, and it only logged the damage.
- **Fix:** `verify` reports it. A restore uses its [copy](bug-lost-settings-revision-restores-old-retention.md), or else needs `--allow-missing-data`, and then warns. Beside that check, a restore now also refuses
  the target of an unfinished `backup restore`, whose absent partitions that flag would have started empty.
- **Tests:** `TestBackupReportsDamagedSettingsAndKeepsThePreviousCopy`, `TestRestoreRefusesUnfinishedCopyOfABackup`, `TestRestoreKeepsSettingsAndIgnoresFlags`.
