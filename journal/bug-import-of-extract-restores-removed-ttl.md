# The import of unflushed commits set a TTL that a client had removed

- **Found by:** the tester of the operator's tools.
- **Symptom:** a session that a client had made permanent after the restore got its old TTL, and expired.
- **Cause:** `--continue-sessions` added each part of the state that the session lacked, whatever its version.
- **Fix:** the TTL is part of the [conditional steps](conditional-extraction.md). No other import changes the state of a version without appending to it.
- **Tests:** `TestExtractedChangeIsAppliedToTheStateThatItFollowsOrIsReported`, `TestImportOfExtractionKeepsLaterWritesAndReopensRecreatedSession`.
