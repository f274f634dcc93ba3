# A stopped turn was hidden by the checkpoint of an earlier run

- **Found by:** the tester of the framework adapters.
- **Symptom:** The thread opened at a checkpoint that was 500 ms older than that of the stopped run.
- **Cause:** In TypeScript, each checkpoint of an aborted run preceded any that had been stored since that run's read.
- **Fix:** An aborted run's checkpoints are ordered by their creation like all others, as in Python. The abort decides only if the
  commit times define no order.
- **Cost:** Between processes, the comparison is off by a request's transit time, as for all other runs.
- **Test:** `sdk/typescript/test/langgraph-runs.test.ts`: keeps a stopped run's later checkpoint.
