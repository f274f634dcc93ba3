# Splits made erasures falsely overdue

## Under a fast clock

- **Found by:** the simulation, in seed 3000635 of `TestRandomFaults`.
- **Symptom:** `erasure_overdue` with an age of 61 hours, after the correction of one clock.
- **Cause:** a split dated the halves' map records by the age that the parent's leader had reported, which is a difference of wall times.
- **Fix:** that age is at most the highest one that any node has measured, which has monotonic bounds and is corrected for the node's clock.
- **Test:** `TestSplitUnderFastClockMakesNoErasureOverdue`.

## After an election of the controller

- **Found by:** the reviewer of [the journal](erasure-status.md), by reading.
- **Cause:** only the leader's memory had the times of ancestors. The next leader kept a record at the time of an ancestor that was already deleted.
- **Fix:** the partition's map record stores those times until it has passed them.
- **Cost:** about 30 bytes per such ancestor. A leader of 0.3.0 ignores them.
- **Test:** `TestNewLeaderAdvancesErasureRecordToOldestAncestor`.
