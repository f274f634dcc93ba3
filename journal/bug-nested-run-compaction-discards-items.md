# A nested run made a compaction remove another worker's turn

- **Found by:** the tester of the frameworks.
- **Symptom:** After an agent tool had used the same session, the outer run's compaction removed a turn that it had not read.
- **Cause:** Both runs share one `RunContext`, so the nested run's read replaced the outer one's.
- **Fix:** A context keeps the input of each run that has not stored its result. A compaction removes only that of the
  oldest.
- **Cost:** The nested run's items stay. After a failed run, the next compaction with its context keeps more items, or fails
  once if that run's input is gone.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: the compaction of a run with a nested run.
