# The objects of a split's parent outlive a short erase deadline

Partly fixed. The rest is the known issue `split-misses-short-erase-deadline`.

- **Found by:** `TestRandomFaults`, in 2 of 5,000 seeds (4002923 and 4003834).
- **Symptom:** with a deadline of 10 s, a partition split 4 to 6 s after a removal, and its left half changed its leader. A data
  object of the parent still held the message at the deadline, while the search that would delete it was running.
- **Cause:** a split cancels the parent's job and discards its delete list, so only the search for orphans deletes its objects. The
  first search read manifests that still needed the parent's data, and took 1.9 and 3.5 s. The second had to wait for it. Much of that
  time went to confirming the successors' replacements, which read one run at a time, and some runs twice.
- **Fix:** a confirmation reads four object tables or index parts at once, reuses each run's reader, and batches the extents of all runs.
- **Cost:** a confirmation holds up to four index parts of 8 MiB instead of one, and the read buffers of the runs with replacements.
- **Test:** `compaction`: `TestSearchConfirmsReplacementsWithConcurrentReads`. With the fix enabled only from the split on, which
  preserves the schedule, seed 4003834 passes. `TestErasureMeetsDeadlineDuringRepeatedSplits` with a store latency of 80 ms instead of
  60 ms failed in 6 of 58 seeds before, and in none of 57 afterwards.
- **Still open:** seed 4002923 fails in the same replay. Its second search finds the object 0.7 s before the deadline, but must still
  publish an edit and confirm the publication. The number of sequential store calls after a split does not shrink with the deadline.
  With a latency of 120 ms, the scenario fails in 6 of 6 seeds. With its own 60 ms, it fails in 1 of 120, and in 2 without the fix.
- **Failed attempts:** deleting an ancestor's keys concurrently with their edit passed only one of the two seeds, with or without the
  fix, and lets a leader delete without having committed anything. Comparing all keys in one batch, as the default layout does, passed
  neither seed alone. With the fix it passed both, but deleted the object of seed 4002923 0.2 s late, between two checks.

## Two traces of the remaining failures

About 1 in 1,000 seeds still fails. Both traces list the store calls and the searches of the left half, in seconds after the removal.

| | Seed 9101747 at 61d4ee26 | Seed 9100016 at e43ac425 |
| --- | --- | --- |
| Split | 4.7 | 3.4 |
| Searches that find keys of the parent still needed | 5.4 to 7.0 | 4.4 to 5.6, 5.7 to 6.8, 7.0 to 7.8 |
| Search that a leader change cancels | 7.1 to 8.4 | None |
| Last search | From 8.8, without a result at 10.2 | From 8.5, finds 41 keys at 10.4 |

- **Wrong guess:** that a split or a leader change restarts a long timer. The new leader of seed 9101747 searched after 0.34 s, and
  consecutive searches were 0.1 to 0.7 s apart.
- **Cause:** the work restarts. After a split, both halves must publish manifests without the parent's object, and a search must *start*
  after that. A search keeps no progress, so a leader change loses all of it. With calls of 30 to 120 ms, one search with its confirmation,
  publication and deletion takes more than the 1.25 s that `JobDuration` allows it.
- **Not fixed:** a shorter search needs fewer confirmations of replacements, or the parent's delete list in both halves. Each changes the
  rule that protects the only copy of live data, for a deadline of seconds only.
