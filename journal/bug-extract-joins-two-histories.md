# `extract` continued the older history of a restored backup

- **Found by:** the tester of the operator's tools.
- **Symptom:** an unflushed message followed an answer that had been replaced after the backup.
- **Cause:** a head in the bucket that preceded the logs was never compared.
- **Fix:** a change that keeps older messages needs a bucket with all writes of the checkpoint, or a head with the same rewrite version that reaches its first index. See [conditional steps](conditional-extraction.md).
- **Test:** `TestExtractedChangeIsAppliedToTheStateThatItFollowsOrIsReported`; planted as `extract-other-history`.
