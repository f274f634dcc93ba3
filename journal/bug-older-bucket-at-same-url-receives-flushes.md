# A failover of the store's endpoint removed commits from the bucket

- **Found by:** the tester of recovery.
- **Symptom:** for 10 s the URL led to a copy that lacked one partition's flush. The others flushed into it and released their logs.
- **Cause:** each partition compared only its own manifest, and only before it wrote.
- **Fix:** after the PUTs of each edit and publication, the leader requires the last publication that any replica of its node knows.
  Otherwise the write does not count, and is repeated from the log.
- **Cost:** two GETs per flush. A deleted manifest can delay the flushes of its replicas' nodes until its leader publishes it again.
- **Remaining:** with more than three nodes, a copy can be current for all replicas of a node, which then flushes into it until the controller
  reports the gap. An endpoint that alternates between single calls also escapes the check.
- **Test:** `TestFailoverToOutdatedBucketLosesNoCommit`.
