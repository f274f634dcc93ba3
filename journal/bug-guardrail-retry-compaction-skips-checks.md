# A run that was retried after an output guardrail stored its summary unchecked

- **Found by:** the tester of the framework adapters.
- **Symptom:** The summary hid another worker's turn from every later model input, or brought a removed item back.
- **Cause:** The runner stores that output by `applyHistoryTransaction`, and only `replaceHistoryWithCompaction` checked a
  compaction item. The blocked output had also closed the run's view.
- **Fix:** Both methods call `#checkCompaction` and `placeAfterSummary`. A view stays open after a blocked output.
- **Cost:** A `RunContext` that is reused after a tripped guardrail is ambiguous, like that of a failed run.
- **Test:** `sdk/typescript/test/openai-agents-runs.test.ts`: a state that runs again after its output guardrail.
