# The loss of repository.json made every backup unusable

- **Found by:** the tester of earlier leads.
- **Symptom:** Backups and restores failed although all records and objects were intact.
- **Cause:** Only that object identified a repository.
- **Fix:** The keys of backups identify it too. The next backup of the same cluster writes the marker again from the newest record.
- **Cost:** None.
- **Test:** `TestDamagedRepositoryMarkerIsRepaired`.
