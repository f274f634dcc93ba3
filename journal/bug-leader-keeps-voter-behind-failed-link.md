# A leader kept its partition although only another voter reached all members

- **Found by:** the tester of the core, once. A simulation confirmed it.
- **Symptom:** Balancing made a node with one failed link the leader. The running voter behind that link kept deleted sessions for 97 s
  with a deadline of 20 s.
- **Cause:** The choice of a leader ignored the links between replicas.
- **Fix:** The controller moves a partition's leadership to a ready voter with fewer failed links, and never for balance to one with more.
  A link between voters counts once both report it, after about 5 s.
- **Cost:** The nodes that reach all members lead more partitions while the link is down.
- **Test:** `TestLeadershipsMoveToVoterThatReachesAllMembers` in `test/simulation`. `TestStatusReportsReplicasBehindFailedLink` now drops
  that transfer, which would end the lag that it checks.
