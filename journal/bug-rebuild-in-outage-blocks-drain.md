# Rebuilds late in a store outage deadlocked the drain

- **Found by:** the tester of disks and store outages.
- **Symptom:** One of four nodes failed while the buffers were 96% full. After the store had returned, partitions stayed leaderless or
  unflushed.
- **Cause:** A leader paced and withheld entries only while its other voters sufficed. Once rebuilds had filled one of those, learners got
  the whole backlog at full speed, and used the WAL reserve that flush edits and elections need.
- **Fix:** No quorum needs a learner, so a lagging one is always paced and a full one gets nothing. The learner also drops a part of the
  backlog that would use its reserve, whichever release leads.
- **Cost:** A rebuild that does not fit waits for the drain.
- **Test:** `TestLearnerIsPacedAndWithheldWhileTheQuorumNeedsAFullVoter`.
