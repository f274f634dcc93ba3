# `recover` accepted a running majority

- **Found by** the tester of open leads.
- **Symptom:** `recover --force` on an isolated node succeeded, and both sides then acknowledged writes.
- **Cause:** the named nodes were probed only through the network.
- **Fix:** both forms of `recover` first ask through the bucket, as `init` does. A named node answers for itself, and the controller leader
  for those that it reaches. A process that was paused for 4 s could not answer, so it reads its witness record before it takes part in Raft again.
- **Cost:** 4 s per call, and 2 s more per 50 nodes. A node of release 0.3 answers without its identity, which also refuses the call.
  A node resumes from such a pause one GET later, or 2 s later in a store outage.
- **First attempt:** two repeated calls replaced each other's request indefinitely, which the simulation found. A call now waits for an earlier request.
- **Limit:** a node that reaches neither the store nor the survivor cannot be told from a lost one. Only a lease could stop
  it, and that would stop commits in every store outage.
- **Tests:** `TestRecoverRefusesNodesThatAnswerThroughStore`, `TestPausedNodesDoNotFormQuorumAfterRecover`.
