# A stopped run's late checkpoints hid the next turn

- **Found by:** the tester of the clients.
- **Symptom:** After an abort or a `break` out of a stream, the next turn completed, but the thread's state lacked it, and a prune
  erased it.
- **Cause:** LangGraph returns from a stopped run before its checkpoints are stored, and the last stored checkpoint was the
  latest.
- **Fix:** A checkpoint records its run's `generation`, a logical clock of the run's start. If the latest checkpoint is not of an
  earlier generation and was created later, the new one names it as its `successorId` and precedes it. Ordering by the runs'
  starts alone was rejected: an `update_state` during a run would hide that run's result.
- **Cost:** Two optional fields, which older savers ignore. For overlapping runs on two workers, the creation order depends on
  their clocks, as in LangGraph's own savers, except after an abort in TypeScript.
- **Test:** `sdk/typescript/test/langgraph-runs.test.ts` and `sdk/python/tests/test_langgraph_runs.py`: orders overlapping runs by
  the creation of their checkpoints.
