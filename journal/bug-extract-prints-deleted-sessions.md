# `extract` without flags brought back a deleted session

- **Found by:** the tester of the documented caveats.
- **Symptom:** a session that a client had deleted after the restore was readable again after the import.
- **Cause:** the comparison with the bucket was optional, and the import had no condition.
- **Fix:** `--store` is required. The lines of `--without-store` have no base, so the import takes them only under another ID. See [conditional steps](conditional-extraction.md).
- **Test:** `TestExtractListsNoRemovalThatUndoesFlushedCommits`, `TestExtractedSessionWithoutBaseIsImportedOnlyWithAPrefix`.
