# A resumed Python run's compaction deleted the turns of its pause

- **Found by:** the reviewer of the adapters' fixes.
- **Symptom:** Another worker's turn during a wait for an approval was gone, and both runs succeeded.
- **Cause:** A resumed run counted the whole session as read. The wrapper's read after its first append, which is outside the
  agent's span, did so again.
- **Fix:** Items after the answered call, or a marker from the pause, count as unread. That read keeps the view.
- **Cost:** Such a run fails with `HistoryChangedError` at its compaction, after it has stored its turn.
- **Rejected:** See [the conditions](agent-run-conditions.md).
- **Test:** `sdk/python/tests/test_openai_agents_runs.py`.
