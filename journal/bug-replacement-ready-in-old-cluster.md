# Under a controller of the first release, an empty node was ready without replicas

- **Found by:** the tester of upgrades.
- **Symptom:** a replacement was ready with 0 replicas, and the next replacement stopped the cluster.
- **Cause:** readiness relies on `is_joining`, which that controller never sets.
- **Fix:** while the format version is 0, a node that was no voter probes the voters itself. It is ready once every group has three that answer.
- **Cost:** in such a cluster, a restarted node without replicas waits too. The state is in memory: a node that restarts in the middle
  of its rebuild waits only for the groups that are assigned to it by then.
- **Tests:** `TestLegacyJoinWaitsUntilEveryVoterAnswers` calls only the check. `TestNewNodeIsNotReadyUnderAControllerThatSetsNoJoiningState`
  also fails if readiness omits it.
