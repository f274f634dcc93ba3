# A voter that received nothing was never excluded

- **Found by:** the tester of the rejoin check.
- **Symptom:** A firewall dropped the packets to A. A later restart of B stopped all partitions.
- **Cause:** Only a voter whose frames had stopped was excluded.
- **Fix:** Such a voter campaigns. A replica that has a leader queries the sender of each pre-vote, and counts it as silent after
  1 s without an answer.
- **Cost:** One query per pre-vote, repeated each tick until the answer.
- **Tests:** `TestVoterThatReceivesNothingIsExcluded`.
