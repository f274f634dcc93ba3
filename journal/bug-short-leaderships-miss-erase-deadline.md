# Short leaderships miss the erase deadline (open)

- **Found by:** the developer of the erasure fixes, who reproduced a documented limit in the simulation.
- **Symptom:** if the leader is isolated every 0.8 s, an index file holds the key of a removed message after a deadline of 20 s. With 2 s, the deadline is met.
  Not reproduced with real processes.
- **Cause, from reading the code:** a merge ends with its leadership, and the next leader starts it again. `planErasure` selects one merge for all runs of a small index.
- **Failed attempt:** in one trial, `planErasure` used the per-run jobs of a large index for a small one too. An index file still held a deleted session ID
  after the deadline. There was no time to find out why. A fix has not been shown to be impossible.
- **Test:** `TestErasureMeetsDeadlineWithLeadershipsShorterThanMerge` fails with `-known-bugs`.
