# The procedure for unflushed commits removed the messages of a closed session

- **Found by:** the tester of the operator's tools.
- **Symptom:** a flushed truncation that also closed its session was listed as a removal. The operator repeated it, and the import could not append the messages again.
- **Cause:** `extract` printed everything after the checkpoint, and relied on removing and appending flushed messages a second time.
- **Fix:** it prints only the writes after the head that the bucket has, as [conditional steps](conditional-extraction.md).
- **Test:** `TestExtractedChangeIsAppliedToTheStateThatItFollowsOrIsReported`.
