# An older copy of the bucket received flushes

- **Found by:** the tester of backups.
- **Symptom:** all nodes started on a copy that was outdated for one partition. The others flushed into it and released their logs, so
  the corrected bucket lacked acknowledged commits.
- **Cause:** each partition compared only its own log with the bucket.
- **Fix:** the controller leader combines the comparisons in its replies. A node suspends its flushes and deletions when any partition
  has a gap, and when it starts with another store location than its WAL records. It resumes when all leaders have found no gap.
  `recover --from-bucket` overrides that.
- **Cost:** one partition's gap stops all flushes. After a gap or a change of `--store`, so does a partition without a leader.
- **Remaining:** a copy behind the same URL can receive flushes until the detection. Excluding that would need a round through all
  partitions per flush. The runbook has the repair.
- **Test:** `TestPartlyOutdatedCopyOfBucketReceivesNoFlush`.
