# A reused thread ID refused valid runs

- **Found by:** the tester of the framework adapters.
- **Symptom:** After a deletion, runs with a `Command` input or an outer graph without a checkpointer failed until the worker
  restarted.
- **Cause:** Once a saver had seen a loss, every record of that thread waited for its checkpoint, and LangGraph never stores some.
- **Fix:** A run's writes depend only on what that run has read or stored, and never wait.
- **Cost:** None measured.
- **Test:** `sdk/typescript/test/langgraph-runs.test.ts` and `sdk/python/tests/test_langgraph_runs.py`: accepts runs on the ID of
  a deleted thread.
