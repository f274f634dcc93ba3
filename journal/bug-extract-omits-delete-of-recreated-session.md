# `extract` listed a delete and a recreation as a truncation

- **Found by:** the tester of the operator's tools.
- **Symptom:** the recreated session stayed closed, and refused its messages.
- **Cause:** a truncation from 0 does not reopen a session.
- **Fix:** if the session in the bucket is closed and the change is not, the [conditional steps](conditional-extraction.md) start with a delete.
- **Tests:** `TestExtractedChangeIsAppliedToTheStateThatItFollowsOrIsReported`, `TestImportOfExtractionKeepsLaterWritesAndReopensRecreatedSession`.
