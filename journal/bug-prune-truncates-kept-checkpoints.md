# prune kept checkpoints whose delta channels it had cut

- **Found by:** the tester of the framework adapters.
- **Symptom:** With two delta channels, ancestors kept for one had a shortened history of the other. A fork from one lost most of
  the conversation.
- **Cause:** A walk that ended at a pruned parent was taken for the start of the thread.
- **Fix:** A channel that was written before the oldest stored ancestor, and has no snapshot since, is truncated. Such an ancestor
  counts as pruned, and its history and children are refused. This is inferred from channel versions and not from a marker, so it
  covers threads that earlier releases pruned.
- **Cost:** A thread whose latest checkpoint is already such a shortened fork now fails with `HistoryChangedError` until it is
  deleted or continued from a complete checkpoint.
- **Test:** `sdk/typescript/test/langgraph-runs.test.ts` and `sdk/python/tests/test_langgraph_runs.py`: refuses a pruned
  checkpoint; hides an ancestor whose delta channel was pruned.
