# The procedure for unflushed commits removed commits of the restored cluster

- **Found by:** the tester of the operator's tools.
- **Symptom:** a commit that the restored cluster had acknowledged was gone, and every command had exited with 0.
- **Cause:** the operator repeated each removal with an unconditional command, after a comparison with the bucket only.
- **Fix:** the import applies removals as [conditional steps](conditional-extraction.md), and the manual step is gone.
- **Tests:** `TestExtractedChangeIsAppliedToTheStateThatItFollowsOrIsReported`, `TestImportOfExtractionKeepsLaterWritesAndReopensRecreatedSession`.
