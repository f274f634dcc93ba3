# A newest-first copy of a serialized listing opened at an older branch

- **Found by:** a developer, with a tester's differential fuzzer.
- **Symptom:** A thread has several branches and none of their parents, as after a fork and a prune. If its listing is
  serialized or from another kind of saver, a newest-first copy opens at the oldest branch.
- **Cause:** Nothing [proves the direction](bug-oldest-first-copy-keeps-older-state.md) of the copy.
- **Fix:** The order no longer depends on the direction of a copy; see [python-adapters.md](python-adapters.md).
- **Test:** `test_langgraph_clocks.py`: copies serialized branches without parents.
