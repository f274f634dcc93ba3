# A feed missed deletes after the restore of its cursor files

- **Found by:** the tester of features.
- **Symptom:** The consumer kept an erased session, with exit status 0.
- **Cause:** The older session set lacked its ID, and the batch files that would have shown this were consumed.
- **Fix:** At first, a file `.last-batch` in the output directory made the feed refuse an older cursor. It cost two syncs per batch, and
  did not cover standard output. [The consumer now states its last batch](bug-restored-feed-cursor-misses-delete.md).
