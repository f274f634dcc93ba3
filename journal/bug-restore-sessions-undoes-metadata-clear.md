# restore-sessions undid a clear of metadata

- **Found by:** a tester of the fixes to import, backup and the change feed.
- **Symptom:** A session without later messages got its cleared metadata back.
- **Cause:** Its state equaled that of an import that was interrupted before a separate commit of the metadata.
- **Fix:** The metadata shares the commit of the last messages, also after padding. A separate commit follows only the running import's own
  version, or `--continue-sessions`.
- **Cost:** A session that already has all messages no longer gets metadata from a newer export. A warning names it.
- **Test:** `TestClearedMetadataDoesNotReturn`, `TestMetadataSharesTheCommitOfTheLastMessages`.
