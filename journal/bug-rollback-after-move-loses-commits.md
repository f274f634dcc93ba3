# A node that had deleted its replica counted as a lost voter

- **Found by:** the tester of the rejoin check.
- **Symptom:** After a move from C to D, B returned to a disk from before it while D was down. B and a lagging A elected a leader,
  and overwrote the commits of B and D.
- **Cause:** The check omitted C because it had no replica. C had deleted it for a later membership, whose voters the check never
  asked.
- **Fix:** A node stores the membership for which it deletes a replica, and reports it in place of the log. A promotion also waits
  for a voter that sends frames but answers no heartbeat.
- **Cost:** One membership in the WAL for each group that the node has left. A replica that an earlier release deleted has none.
- **Rejected:** Never omitting such a voter: a child of a split can name a replica that never exists, and `recover` refuses a node
  that answers.
- **Tests:** `TestOldDiskWaitsForVoterThatReplacedAnsweringNode`; `rejoinmodel`: `TestEveryRuleIsNecessary/removal_membership`
  finds the bug in 18 steps.
