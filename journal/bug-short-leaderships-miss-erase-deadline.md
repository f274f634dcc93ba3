# Short leaderships miss the erase deadline (open)

- **Found by:** the developer of the erasure fixes, who reproduced a documented limit in the simulation.
- **Symptom:** if the leader is isolated every 0.8 s, an index file holds the key of a removed message after a deadline of 20 s. With 2 s, the deadline is met.
  Not reproduced with real processes.
- **Cause, from reading the code:** a merge ends with its leadership, and the next leader starts it again. `planErasure` selects one merge for all runs of a small index.
- **Attempts:** none, for lack of time. A fix has not been shown to be impossible.
- **Test:** `TestErasureMeetsDeadlineWithLeadershipsShorterThanMerge` fails with `-known-bugs`.
