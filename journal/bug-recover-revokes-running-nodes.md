# `recover` and `init --restore` took running nodes for stopped

- **Found by:** the testers of recovery and of scale, in four forms.
- **Symptom:** acknowledged commits were lost when the named nodes started during the command, when the controller leader lacked the store,
  when store calls took 2.5 s, and when two nodes of 200 survived.
- **Cause:** 4 s without an answer in the bucket counted as proof, once, at the start. Nodes with a controller leader never read the request,
  a poll of three calls had one timeout of 5 s, and only `recover` knew that large clusters poll less often.
- **Fix:** every node reads the request, and each call has its own timeout. One function gives the wait for `init`, `recover` and a moved
  node: the poll period for the recorded number of nodes, plus five times the slowest call that the requester measures meanwhile. A stalled
  call restarts the wait. The request of `recover` stays until the survivors know of the loss. A named node that finds it at its start
  answers and waits for its deletion, so it either stops the command or is revoked before it serves. The command asks again, directly and
  through the store, just before the revocation.
- **Rejected:** a flag in the leader's replies that says whether it reaches the store. It saves the followers' reads, but its own delays
  double the wait. A lease that commits need: it would stop commits in a store outage.
- **Cost:** one GET per node every 2 s, at most 25 a second in a cluster, and one at each start. `init --restore` waits 2 s more for each
  50 nodes. After an interrupted `recover`, a named node starts 30 s later, once.
- **Limit:** a node that reaches neither the survivor nor the store, or the store much more slowly than the survivor, is still not detected.
- **Tests:** `test/simulation/runningnodes_test.go`.
