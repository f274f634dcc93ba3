# A replay started a subgraph with the memory of another replay

- **Found by:** a developer, with a tester's differential fuzzer.
- **Symptom:** After a replay of the first turn, a replay of the third started a subgraph without the second turn.
- **Cause:** A subgraph's checkpoint was ordered only by the checkpoint under which it ran, which is an old one in a replay.
- **Fix:** A checkpoint that a later run stored after the bound is not before it. A copy uses the order of its listing.
- **Cost:** None measured. Checkpoints of SDK 0.3.0, and those copied from a serialized listing, keep the earlier rule.
- **Test:** `langgraph-copies.test.ts` and `test_langgraph_clocks.py`: a later replay of an earlier checkpoint.
