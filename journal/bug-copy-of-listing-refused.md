# The copy of a thread by list and put was refused

- **Found by:** the tester of the clients.
- **Symptom:** Newest first, a `put` failed with `HistoryChangedError` if the thread had an update or a delta channel.
- **Cause:** Such checkpoints required their parent although they inherited no value.
- **Fix:** Outside a run, a `put` with all its values may precede its parent, unless the saver has seen the thread lose a
  checkpoint. The update of a missing checkpoint, whose `step` is 0 or less, is still refused.
- **Cost:** None measured.
- **Test:** `langgraph-history.test.ts` and `test_langgraph_history.py`: the copies of a thread newest first.
