# After a backward step of the worker's clock, a replay emptied a subgraph's memory

- **Found by:** the tester of the SDKs.
- **Symptom:** The replay and all later runs lacked the subgraph's first call, without an error.
- **Cause:** The IDs of LangGraph.js are not monotonic, and a position followed only the parent and the run's start. So the root
  graph's checkpoint preceded the subgraph's checkpoints whose result it has.
- **Fix:** A checkpoint also follows those that its run's subgraphs have stored under its parent. With durability `exit`, which
  stores no parent in between, it follows those under every other checkpoint.
- **Rejected:** Following all that the run has stored would move a delayed checkpoint after the subgraphs that have overtaken it,
  also with right clocks.
- **Cost:** A run keeps one position for each step that calls a subgraph.
- **Test:** `sdk/typescript/test/langgraph-clocks.test.ts`: a replay keeps a subgraph's memory after a step.
