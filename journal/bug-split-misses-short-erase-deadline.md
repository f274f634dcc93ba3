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
