# A reused RunContext could not compact after clearSession

- **Found by:** the tester of the frameworks.
- **Symptom:** Each run that compacted failed with `HistoryChangedError`.
- **Cause:** An empty read did not replace the input of the context's previous run.
- **Fix:** A run's input is dropped when it stores its result or is refused.
- **Cost:** None.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: compacts with a reused RunContext after clearSession.
