# A resumed Python run's compaction deleted another caller's lone item

- **Found by:** the reviewer of the adapters' fixes.
- **Symptom:** An assistant message or a tool's item that another caller had appended during a wait for an approval was gone, and the run succeeded.
- **Cause:** The resumed run inferred from an item's role that it had stored that item itself, after its call.
- **Fix:** Every item after the call is unread, unless it precedes the run's `qcommit.pause` marker. A run that answers only some of its calls stores the
  marker again. If two unanswered calls have the same ID, the run cannot be identified and removes nothing. Neither does a resumed run that answers no call, unless the session was empty.
- **Cost:** One control message for an append whose unanswered call is not its last item. If an older SDK has stored such a pause, the resumed run
  fails with `HistoryChangedError` at its compaction, after it has stored its turn.
- **Rejected:** See [the conditions](agent-run-conditions.md).
- **Test:** `test_resumed_run_keeps_a_lone_item` and `test_resumed_run_compacts_its_own_items` in `sdk/python/tests/test_openai_agents_runs.py`.
