# A newest-first copy of a serialized listing can open at an older branch (open)

- **Found by:** a developer, with a tester's differential fuzzer.
- **Symptom:** A thread has several branches and none of their parents, as after a fork and a prune. If its listing is
  serialized or from another kind of saver, a newest-first copy opens at the oldest branch.
- **Cause:** Nothing [proves the direction](bug-oldest-first-copy-keeps-older-state.md) of the copy.
- **Why it is open:** An oldest-first copy of branches from unequal clocks can make the same calls. A comparison of IDs gave
  that copy an older state, and an error would refuse it. Copy such a listing oldest first.
- **Script:** `test/knownbugs/frameworks/serialized-copy-opens-at-older-branch.py`.
