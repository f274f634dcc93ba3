# One invalid commit ID failed the valid writes behind it

- **Found by:** the tester of the SDKs.
- **Symptom:** ten pipelined commits failed with their predecessor's `invalid_argument`.
- **Cause:** the node returned the validation error of an element of `preceding_commit_ids`.
- **Fix:** it answers `OUT_OF_ORDER`, after which every SDK, also of 0.3.0, sends the write again.
- **Cost:** none.
- **Test:** `TestInvalidPredecessorIsOutOfOrder`.
