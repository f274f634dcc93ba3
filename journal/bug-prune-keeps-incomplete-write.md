# prune left an incomplete write unerased

- **Found by:** the tester who followed earlier leads.
- **Symptom:** A killed worker's partial checkpoint stayed in the session after a prune.
- **Cause:** `prune` rewrote the log only if it removed a complete record.
- **Fix:** It also rewrites a log with an incomplete write.
- **Cost:** A prune makes a concurrent write above 16 MiB start again.
- **Test:** `sdk/typescript/test/adapter-writes.test.ts` and `sdk/python/tests/test_langgraph_runs.py`: prunes an incomplete
  write.
