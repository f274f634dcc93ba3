# A slow disk misses the erase deadline (open)

- **Found by:** the developer of the erasure fixes, who reproduced a documented limit in the simulation.
- **Symptom:** if each sync of one disk takes 1 s, a WAL segment holds a removed message after a deadline of 20 s. With 20 ms, the deadline is met.
  Not reproduced with real processes.
- **Cause, not confirmed by a trace:** the disk cannot keep up with the flushes. The schedule gives the disk a quarter of the deadline, which is five such syncs.
- **Attempts:** none, for lack of time. No fix can meet a deadline that is shorter than one sync, but a fix for this case has not been shown to be impossible.
- **Test:** `TestErasureMeetsDeadlineWithSlowDisk` fails with `-known-bugs`.
