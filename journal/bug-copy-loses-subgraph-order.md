# A newest-first copy dropped a turn from a subgraph's memory

- **Found by:** the tester of the fixes.
- **Symptom:** With durability "exit", a run at the copy's latest `checkpoint_id` started a subgraph one turn too early.
- **Cause:** The copy restored the order within each namespace, but a replay also compares checkpoints of two namespaces.
- **Fix:** The [reversed range](bug-oldest-first-copy-keeps-older-state.md) spans all namespaces. If the listing is unknown,
  and a subgraph's checkpoint follows all copied ones of the root graph despite a lower ID, the replay is a `HistoryChangedError`.
- **Cost:** That error also occurs in an oldest-first copy of a serialized listing that ends in an unfinished run on a slow clock.
- **Test:** `langgraph-copies.test.ts` and `test_langgraph_clocks.py`: the copies of a subgraph, and the refused replay.
