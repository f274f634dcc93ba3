# A paused cluster served after `init --restore --force`

- **Found by:** the second tester of the bucket tools.
- **Symptom:** three paused nodes were replaced, and resumed while store calls took 5 s. They acknowledged 49 commits and returned a deleted
  session. With a fast store, one commit still passed in some runs.
- **Cause:** after a pause, a node read only its witness record, which a restore does not change. If that read failed, the answers of all
  voters sufficed, but a restore replaces all of them. A node also kept serving during the store read that follows a fence notice.
- **Fix:** a resumed node follows the rules of a starting one. It also reads the cluster marker, and waits 2 s for a notice if it cannot.
  No node processes Raft messages while it checks a successor's notice. `recover --from-bucket` is a restore, so it is covered too.
  Since `recover` can continue from a learner, paused voters without a store now also need the answers of their learners.
- **Cost:** one more GET after a pause of 4 s, or a wait of 2 s if the store refuses calls. Each Raft message takes one more atomic load.
  Three paused voters with a dead learner wait for the end of a store outage.
- **Not fixable:** nodes that reach neither the store nor the new cluster see only a store outage, in which they must serve.
- **Tests:** `TestPausedClusterDoesNotServeAfterRestore`, `TestSuspendedVotersNeedTheAnswerOfTheirLearner`.
