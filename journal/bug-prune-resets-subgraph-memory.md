# A resume after a prune erased a subgraph's memory

- **Found by:** the tester of the framework adapters.
- **Symptom:** After an interrupt in a `checkpointer=True` subgraph and a prune, a run that named the latest checkpoint started
  the subgraph empty.
- **Cause:** LangGraph's replay loads the subgraph's last checkpoint before the root checkpoint, and `prune` kept only the latest
  one.
- **Fix:** `prune` keeps that checkpoint too. Its successor is kept as evidence, so that any other replay whose subgraph state is
  pruned fails with `HistoryChangedError`. A subgraph's update is now ordered by its own position, because it only copies
  `parents`.
- **Cost:** A few more checkpoints survive a prune while such a subgraph is running or interrupted.
- **Test:** `sdk/typescript/test/langgraph-runs.test.ts` and `sdk/python/tests/test_langgraph_runs.py`: replays a pruned subgraph;
  fails a replay whose subgraph state is pruned.
