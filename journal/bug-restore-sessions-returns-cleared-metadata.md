# restore-sessions wrote cleared metadata into a newer session

- **Found by:** the tester of backups.
- **Symptom:** A session that continued the backup got its cleared metadata back.
- **Cause:** Absent metadata counted as not yet imported.
- **Fix:** Metadata is set only if the session ends where the input ends; otherwise a warning names it.
- **Cost:** None. A session with exactly the messages of the input and no metadata still counts as a beginning of the input.
- **Test:** `TestClearedMetadataDoesNotReturn`.
