# A prune removed the subgraph state from which a continuation starts

- **Found by:** the tester of the clients, with a differential fuzzer.
- **Symptom:** In Python, after an update of a subgraph's state, an interrupt and a prune, a continuation by the latest
  `checkpoint_id` with durability "exit" failed with `HistoryChangedError`. The same steps succeeded in TypeScript.
- **Cause:** LangGraph 1.3.6 bounds that replay by the latest checkpoint's parent. A prune kept that boundary only for an update
  or a fork.
- **Fix:** The Python saver also keeps it for a running or interrupted subgraph, if it differs from the latest checkpoint's.
- **Cost:** Up to four more checkpoints stay in that case, with the ancestors that their delta channels need.
- **Test:** `test_keeps_the_subgraph_state_before_the_parent_of_an_interrupted_call`.
