# The loss of a leader during a move stopped a partition permanently

- **Found by:** the tester of membership changes.
- **Symptom:** The leader's machine was lost when only the leaving node knew that its removal was committed. The two intact
  replicas never elected a leader.
- **Cause:** The removed voter deleted its replica at once, while the others still needed three of four votes.
- **Fix:** The old voter is first demoted to a learner, which keeps its log and still votes. A later entry removes that
  learner, and the quorum that commits it has synced the commit index of the demotion. Keeping the replica does not suffice:
  a learner with the longest log refuses every vote and cannot campaign. A membership therefore carries the term of its
  entry, and a replica that holds the entry commits it when any source reports it.
- **Cost:** A move takes four log entries instead of three, and so one more tick of 100 ms.
- **Tests:** `TestMoveSurvivesLossOfLeader` in `test/simulation`, at each step.
