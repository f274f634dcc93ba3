# The copy of a pruned thread was unreadable or shorter

- **Found by:** the tester of the clients.
- **Symptom:** With two delta channels, the copy of a pruned thread failed with `HistoryChangedError`, or had a shorter state in
  another saver.
- **Cause:** `list` omitted the ancestors that a prune had kept for one channel and that lack another channel's history.
- **Fix:** A listing without `checkpoint_ns` includes them, and their `put` is accepted. The state history of LangGraph always
  passes a namespace, so it still omits them. Keeping ancestors back to a common snapshot was rejected, because two channels may
  never have one.
- **Cost:** A copy that lists with a `checkpoint_ns` still lacks them.
- **Test:** `langgraph-copies.test.ts` and `test_langgraph_copies.py`: copies a pruned thread with two delta channels.
