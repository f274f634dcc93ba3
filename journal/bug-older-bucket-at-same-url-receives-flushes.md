# A failover of the store's endpoint removed commits from the bucket

- **Found by:** the tester of recovery.
- **Symptom:** for 10 s the URL led to a copy that lacked one partition's flush. The others flushed into it and released their logs.
- **Cause:** each partition compared only its own manifest, and only before it wrote.
- **Fix:** after the PUTs of each edit and publication, the leader requires the last publication that any replica of its node knows.
  Otherwise the write does not count, and is repeated from the log. With more than three nodes, a copy can be current for all replicas of a node,
  so the controller's replies also name the last publication that any node has reported.
- **Cost:** two GETs per flush, or up to four with more than three nodes, and about 70 bytes per report and reply. A deleted manifest can delay all flushes until its leader publishes it again.
- **Remaining:** a node accepts a copy that has the last publications that it knows. Those of other nodes reach it within two report
  intervals, normally 2 s. An endpoint that alternates between single calls also escapes the check.
  `test/knownbugs/recovery/store-failback-loses-flush.py` shows the first case, and is expected to fail. After the return to the original,
  status reports `bucket_behind_log`, and the copy has the objects.
- **No complete fix exists:** asking all nodes before each flush would close those 2 s, but one silent node would stop all flushes. A copy
  that is current at the failover would still be accepted, and must be: it gives the same responses as the original.
- **Tests:** `TestFailoverToOutdatedBucketLosesNoCommit`, `TestNodeWithoutOutdatedPartitionDetectsFailover`.
