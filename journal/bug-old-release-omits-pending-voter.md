# A report of release 0.4.0 hid a pending voter

- **Found by:** the tester of memberships.
- **Symptom:** In a group of two voters, the node of release 0.4.0 had the promotion of D in its log. The other returned to a
  snapshot, and the two overwrote commits that D held.
- **Cause:** That release reports no pending voters, which the check took for none. A third voter is promoted by one entry, so no
  later entry reveals the commit.
- **Fix:** Until the cluster is finalized, each of two voters needs the reports of all learners.
- **Cost:** Until then, a restart of one of two voters waits for a learner that is down.
- **Tests:** `replication`: `TestRejoinOfTwoVotersNeedsLearnerUntilClusterIsFinalized`.
