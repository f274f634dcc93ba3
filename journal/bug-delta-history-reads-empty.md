# A concurrent prune made a delta channel read as empty

- **Found by:** the tester of the framework adapters.
- **Symptom:** `getState` returned no history, and a run stored that state.
- **Cause:** LangGraph reads the checkpoint and its delta history in two calls. The second returned an empty history for a missing
  checkpoint.
- **Fix:** A missing checkpoint is a `HistoryChangedError`. If it was only pruned, TypeScript answers from the log that served the
  first call, while that is in memory.
- **Cost:** In Python, a read that races with another worker's run and prune can fail, and must be repeated.
- **Test:** `sdk/typescript/test/langgraph-runs.test.ts` and `sdk/python/tests/test_langgraph_runs.py`: never shortens a delta
  channel; hides an ancestor whose delta channel was pruned.
