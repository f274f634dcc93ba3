# A subgraph with durability "exit" stored a deleted conversation again

- **Found by:** the tester of the framework adapters.
- **Symptom:** The run failed, but its subgraph recreated the deleted thread with the old messages.
- **Cause:** The run's start was in a context variable (Python) or keyed by `writer` (TypeScript). Streaming from a web server, or
  a wrapped `writer`, lost it.
- **Fix:** The first read attaches a `GraphRun` to LangGraph's copy of `configurable`, which writes and subgraphs inherit. Each
  write is conditional on the last checkpoints that the run has seen, whatever the durability. For a `thread_id` that is not a
  `str`, Python's LangGraph passes another copy, so a subgraph also looks its run up by the enclosing node's `stream_writer`.
  Without a known run, the thread's guard applies.
- **Cost:** The savers read LangGraph's `__pregel_` fields of the config.
- **Test:** `sdk/typescript/test/langgraph-runs.test.ts` and `sdk/python/tests/test_langgraph_runs.py`: stores nothing after a
  deletion in a subgraph.
