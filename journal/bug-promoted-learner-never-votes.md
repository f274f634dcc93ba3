# A move promoted a learner that could not vote

- **Found by:** the tester of the rejoin check.
- **Symptom:** The link between A and the learner D was cut. D replaced C, A stopped, and after a pause B and D elected no leader.
- **Cause:** D followed the leader without the report of A, but needed it to vote. The leader did not know that.
- **Fix:** A report names the voters whose reports the replica lacks. While the outgoing voter is live, the promotion waits for
  those that stay.
- **Cost:** The move waits for the link. The replacement of a dead voter does not, so that learner still needs both reports before
  it votes.
- **Tests:** `TestMoveWaitsUntilLearnerCanVoteWithEachRemainingVoter`.
