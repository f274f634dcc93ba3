# A repair waited indefinitely for an unreachable destination

- **Found by:** the tester of the core.
- **Symptom:** A node died while the link between a leader and the chosen spare node was down. The partition kept its dead voter,
  although the leader could reach other spare nodes.
- **Cause:** The controller changed a target only if it named a leaving node, and the spare node still reported.
- **Fix:** The controller chooses another destination for a lagging learner that has received nothing for the dead node timeout, and
  for at least 20 s.
- **Cost:** None measured.
- **Test:** `TestRepairReplacesDestinationThatLeaderCannotReach` in `test/simulation`.
