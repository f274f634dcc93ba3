# A split delayed the deletion of its parent's objects beyond the erase deadline

- **Found by:** `TestErasureOfManyObjectsMeetsDeadlineDuringSplit`, in 5 of 60 seeds.
- **Symptom:** a data object of the parent held a removed message after the deadline of 10 s.
- **Cause:** the erasure needs two searches for orphans, and each took 3 s with a store latency of 60 ms. It verified the replacements of one successor
  after the other, and each of its edits waited for a flush to share a manifest with.
- **Fix:** up to four successors are verified at once, and the edits of a search are published immediately.
- **Cost:** up to two more manifests for a search that finds orphans, and the read buffers of four verifications.
- **Test:** the same scenario, unchanged, passes 100 of 100 seeds.
