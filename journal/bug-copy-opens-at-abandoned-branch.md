# The copy of a forked thread opened at an abandoned branch

- **Found by:** the tester of the clients.
- **Symptom:** After a newest-first copy by `list` and `put`, the state was that of an abandoned branch.
- **Cause:** Only a parent was ordered before the checkpoints that were stored earlier. The last checkpoint of a branch is
  nobody's parent.
- **Fix:** Outside a run, a `put` with all its values, an unknown parent and an ID below the latest one names the oldest
  checkpoint as its `successorId`. A missing parent gets its sequence number when it is stored, so it precedes all its branches.
- **Cost:** This one decision compares IDs, because an oldest-first copy of a pruned thread also has unknown parents. A thread
  whose branches come from workers with unequal clocks must be copied oldest first.
- **Test:** `langgraph-copies.test.ts` and `test_langgraph_copies.py`: copies a forked thread.
- **Replaced:** The comparison of IDs [broke oldest-first copies](bug-oldest-first-copy-keeps-older-state.md).
