# `recover --from-bucket` waited for an election that could not happen

- **Found by:** the simulation, after a start from disk snapshots.
- **Symptom:** the command suspended all writes for 2 minutes. If it was interrupted sooner, no repetition ever finished.
- **Cause:** it expected a leader for each partition with two reporting voters, also if those needed the log of a third whose disk was gone.
- **Fix:** a replica that needs the log of an absent node does not count toward that quorum. The command prints its reason, which names
  the `recover` command that would let the partition flush.
- **Cost:** none. The nodes keep the logs of such a partition, as they did after the timeout.
- **Test:** `TestRecoverFromBucketDoesNotWaitForElectionThatNeedsLostNode`.
