# A run that named a pruned checkpoint of a piped subgraph erased its memory

- **Found by:** the tester of the clients.
- **Symptom:** In Python, the subgraph of a node `transform | subgraph` started empty, and stored that state as its latest
  one.
- **Cause:** The check needed the run, which only a node's first step can find if LangGraph has copied the config.
- **Fix:** A missing checkpoint and a pruned replay are errors for every config of an invocation, even without a known run.
- **Cost:** None measured.
- **Test:** `sdk/python/tests/test_langgraph_history.py`: fails a run that names a pruned checkpoint of a piped subgraph.
