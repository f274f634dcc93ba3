# A run that named a pruned checkpoint of a subgraph erased its memory

- **Found by:** the tester of the clients.
- **Symptom:** In TypeScript, the subgraph started empty, and stored that state as its latest one.
- **Cause:** LangGraph reads with a temporary copy of such a config, so no write or subgraph inherited the run, and all its
  checks were off.
- **Fix:** The config's `writer` identifies the run too. A missing checkpoint is an error for every config of an invocation,
  even without a known run. The exception is an ID that a graph on another thread inherits from the node that invokes it,
  which was refused wrongly in both languages.
- **Cost:** None measured.
- **Test:** `sdk/typescript/test/langgraph-history.test.ts`: fails a run that names a pruned checkpoint of a subgraph, and
  the two tests after it.
