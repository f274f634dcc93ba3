# After a change of the endpoint, one partition without a quorum stopped all flushes

- **Found by:** the tester of recovery.
- **Symptom:** three of five nodes restarted with another endpoint of the same bucket. Partitions with a quorum never flushed.
- **Cause:** only the controller leader could confirm the store, and it needed a leader of every partition.
- **Fix:** a waiting node probes all others. A partition without a quorum counts as confirmed if each of its running replicas has found its
  current manifest, or a later one, in the bucket.
- **Cost:** a copy is accepted if it lacks only flushes that no running replica knows. Flushes still wait for a partition that has no running
  replica, or lost its quorum between an edit and its publication.
- **Test:** `TestPartitionWithoutQuorumStopsNoFlushAfterChangeOfStoreLocation`.
