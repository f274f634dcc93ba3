# A removed voter deleted its replica while its vote was needed

- **Found by:** the tester of recorded histories.
- **Symptom:** Two followers crashed before they learned that a removal was committed, and the leader's disk was lost. The
  partition never elected a leader.
- **Cause:** The removed voter deleted its replica as soon as a report or the cluster map showed the new membership.
- **Fix:** A voter whose replica exists is never removed directly; see [the loss of a leader during a
  move](bug-leader-loss-at-removal-stops-partition.md). A decommissioning stays pending while the demoted replica is a
  member.
- **Cost:** None beyond that fix.
- **Tests:** `TestMoveSurvivesLossOfLeader` in `test/simulation`.
