# A worker's fast clock hid another worker's turn

- **Found by:** the tester of the frameworks.
- **Symptom:** A turn completed after another worker's state update, but the thread lacked it.
- **Cause:** Overlapping runs were ordered by checkpoint IDs from two clocks.
- **Fix:** IDs are compared only within one process. Otherwise a record has its checkpoint's age, and readers compare the
  commit times less those ages.
- **Cost:** About 50 bytes per checkpoint, and reads with commit times, which need nodes of 0.3.0. Checkpoints that are
  created within one request's transit time, or around a failover between nodes with different clocks, can keep the order of
  their commits.
- **Test:** `langgraph-runs.test.ts` and `test_langgraph_runs.py`: orders runs whose clocks differ.
