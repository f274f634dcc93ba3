# prune discarded a running graph's writes

- **Found by:** the tester who followed earlier leads.
- **Symptom:** A run whose writes had overtaken its checkpoint succeeded, but its turn was missing after another worker's turn and
  prune.
- **Cause:** `prune` cannot tell such writes from those of a crashed run, and the checkpoint was then stored without them.
- **Fix:** A run remembers the keys of its acknowledged writes, and their checkpoint is conditional on them.
- **Cost:** The overtaken run fails with `HistoryChangedError`. Keeping all such writes would never erase those of crashed runs.
- **Test:** `sdk/typescript/test/langgraph-runs.test.ts` and `sdk/python/tests/test_langgraph_runs.py`: fails a run whose early
  writes a prune has removed.
