# A replacement that crashed during its rebuild stopped the cluster

- **Found by:** the tester of recorded histories.
- **Symptom:** One of three nodes lost its disk, and crashed while it was being promoted. Five of six partitions and the
  controller lost their quorum.
- **Cause:** The learner was promoted before the lost voter was removed. Four voters, one of them gone, need all three
  others.
- **Fix:** A joint configuration exchanges the two, so the voters that stay are a quorum throughout. While a member runs
  release 0.3.0 or older, a silent voter is demoted before the learner is promoted.
- **Cost:** Joint configurations need log entry version 5.
- **Tests:** `TestReplacementSurvivesCrashOfNewReplica` in `test/simulation`, at each step and with an older binary.
