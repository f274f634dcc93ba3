# A ready node cannot forward across a failed link

- **Found by:** the tester of the core.
- **Symptom:** the link between two of nine nodes failed. After 70 s, 14 of 100 HTTP commits through one of them still failed, and it was ready.
- **Cause:** the two shared no group, so no leadership changed, and every other replica redirected to the unreachable leader.
- **Fix:** if a connection to a leader fails or takes 500 ms, the node also asks two nodes that share a partition with that leader to relay it.
  A relay copies bytes, serves only nodes, and connects only to the addresses of replicas. Release 0.3.0 closes such a connection.
- **Tests:** `TestNodeForwardsThroughRelayIfLeaderIsUnreachable` and `TestRelayServesOnlyNodesAndReachesOnlyReplicas`.
- **Cost:** a node's connection to a dead node fails up to 100 ms later. A relayed connection keeps its extra hop until it closes.
- **Rejected:** ending the node's readiness. One unreachable leader would then remove all other nodes from the load balancer.
