# A run on a slow clock dropped a subgraph's memory

- **Found by:** the tester of the fixes.
- **Symptom:** With durability "exit", a Python run with new input and a `checkpoint_id` started a subgraph without its last turns.
- **Cause:** LangGraph bounds the subgraph's lookup by the run's input checkpoint, which is not stored. So IDs were compared.
- **Fix:** A bound that the run's thread does not know was created by that run, and follows all stored checkpoints. Also, a
  lower ID no longer orders a subgraph's checkpoint before a stub that was stored earlier.
- **Cost:** None measured.
- **Test:** `test_langgraph_clocks.py`: a subgraph on a slow clock. `langgraph-copies.test.ts`: a run's unstored checkpoint.
