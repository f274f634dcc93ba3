# The outage of one zone stopped each moving partition

- **Found by:** the tester of membership changes.
- **Symptom:** A replica moved within a zone, which failed between the promotion and the removal. The partition had no leader
  until the zone returned.
- **Cause:** In that interval one zone had two of four voters.
- **Fix:** The joint configuration of [the fix for replacements](bug-replacement-crash-stops-healthy-quorum.md).
- **Cost:** A group with a member of release 0.3.0 or older still passes through four voters in a planned move, because that
  member cannot apply a joint configuration.
- **Tests:** `TestMoveSurvivesOutageOfOldAndNewReplica` in `test/simulation`, at each step.
