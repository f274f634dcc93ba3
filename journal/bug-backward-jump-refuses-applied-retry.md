# After a backward jump of the clocks, the retry of an applied commit was invalid

- **Found by:** the tester of the documented caveats.
- **Symptom:** the retry got `invalid_argument`, which says that the write had no effect.
- **Cause:** the leader checked the time in the ID before it searched for the ID.
- **Fix:** that check comes last, after the deduplication record and its expiry.
- **Cost:** a lookup for an ID that is then refused.
- **Tests:** `TestEvaluationResultsAfterAProposedWrite`.
