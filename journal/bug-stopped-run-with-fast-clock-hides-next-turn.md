# A stopped run with a fast clock hid the next turn

- **Found by:** the tester of the frameworks.
- **Symptom:** Another worker's completed turn was missing from the thread's state.
- **Cause:** The stopped run's late checkpoints had the greater IDs.
- **Fix:** That of [the opposite error](bug-fast-worker-clock-hides-completed-turn.md).
- **Cost:** As there.
- **Test:** `langgraph-runs.test.ts` and `test_langgraph_runs.py`: orders runs whose clocks differ.
