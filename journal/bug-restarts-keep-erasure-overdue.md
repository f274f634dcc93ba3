# Frequent restarts kept an erasure overdue

- **Found by:** the developer who fixed [the erasure itself](bug-restarts-postpone-erasure.md), by reading.
- **Symptom:** in the simulation, a node that restarted eight times per erase deadline got `disk_erasure_overdue` for the first removal.
- **Cause:** two timers needed an uninterrupted quarter of the deadline. The node merged its pending removals into the oldest one at each start,
  and began the quarter again. The controller did the same with the node's map record, because a restarting node may miss removals.
- **Fix:** the node saves the running time of each removal every 30 s. Downtime does not count, and a clock that was set back reduces the saved time,
  because the cache dates its files by that clock. The map record has checkpoints: each holds a time before which the node had received all removals,
  and its clean running time since then. The record advances to a checkpoint that has reached the quarter.
- **Cost:** one WAL record per 30 s while a removal is pending. One map change per 5.6 minutes, with the default deadline, for each returned node with a record.
  The first changes after a return are 30 s apart, and the interval doubles: with a fixed one, shorter uptimes never advanced the record.
- **Failed attempt:** with only the node's timer fixed, the map record raised the same problem one restart later.
- **Tests:** `TestErasureRecordAdvancesWithShortUptimes`, `TestErasureCompletesDespiteFrequentRestarts`, `TestRemovalStaysPendingForRestOfItsIntervalAfterRestart` and
  `TestErasureRecordAdvancesOneCleanIntervalAfterCheckpoint`.
