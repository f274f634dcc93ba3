# A subclass's compaction ignored other workers

- **Found by:** the tester of the frameworks.
- **Symptom:** With an overridden `getItems(limit)`, a compaction stored deleted history or removed another worker's turn.
- **Cause:** Without `runContext`, the read directly before the compaction counted as the model's input.
- **Fix:** The runner's calls of the two `prepareHistory` methods classify reads without a context too. A wrapper that
  forwards neither them nor `acceptsRunContext` gives no such evidence.
- **Cost:** The bytes of a read stay in memory as long as its items do.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: the compaction of a subclass.
