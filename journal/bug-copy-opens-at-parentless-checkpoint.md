# A copy opened at an abandoned checkpoint without a parent

- **Found by:** the tester of the fixes.
- **Symptom:** After a fork of a thread's first checkpoint, a newest-first copy had only the first turn.
- **Cause:** Only a checkpoint with a parent or a child was ordered before those that were copied earlier.
- **Fix:** A proven newest-first copy is [reversed as a range](bug-oldest-first-copy-keeps-older-state.md).
- **Cost:** None beyond that fix.
- **Test:** `langgraph-copies.test.ts` and `test_langgraph_clocks.py`: the copies of branches.
