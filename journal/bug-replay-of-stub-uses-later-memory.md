# A replay of a thread's first run started a subgraph with later memory

- **Found by:** the tester of the clients, with a differential fuzzer.
- **Symptom:** With a delta channel and durability "exit", the replay started a stateful subgraph with the memory of the
  replayed run. `InMemorySaver` starts it empty.
- **Cause:** LangGraph stores the initial checkpoint of such a run as a stub at its end, after the subgraph's checkpoints.
- **Fix:** If the checkpoint under which a subgraph ran is not stored, its ID is compared with that of the stub. Within one run,
  both come from one clock.
- **Cost:** None measured.
- **Test:** `langgraph-history.test.ts` and `test_langgraph_history.py`: orders a subgraph's checkpoint after the initial stub.
