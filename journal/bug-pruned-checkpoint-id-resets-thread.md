# A run that named a pruned checkpoint emptied the conversation

- **Found by:** the tester of the clients.
- **Symptom:** `invoke` or `update_state` with a pruned `checkpoint_id` succeeded from an empty state, which became the latest
  one.
- **Cause:** LangGraph takes a missing checkpoint for a new thread, and `put` accepted the pruned parent.
- **Fix:** A run's read of a missing checkpoint fails unless its namespace is empty, and an update needs its stored parent.
- **Cost:** Such calls now fail with `HistoryChangedError`, also for an ID that never existed.
- **Test:** `sdk/typescript/test/langgraph-runs.test.ts` and `sdk/python/tests/test_langgraph_runs.py`: refuses a pruned
  checkpoint.
