# A client over `fetch` used an unrelated cluster

- **Found by:** the tester of the documented caveats.
- **Symptom:** a node of another cluster got the address of a stopped one. Clients read its sessions, and committed to it.
- **Cause:** HTTP named no cluster.
- **Fix:** responses have the origin ID and the cluster ID in `Qcommit-Cluster`. The client sends the first one back, and other clusters
  refuse it. It follows a restore only when no endpoint answers a ping for its own cluster.
- **Cost:** a header of 52 bytes each way. A node of 0.5.0 ignores it. Behind a proxy that removes it, the client stays unbound.
- **Rejected:** the origin ID alone, which a staging copy of production shares. The IDs in the body of `ping` would leave a client unbound
  that has connected to an old or a starting node.
- **Tests:** `TestRequestForAnotherClusterIsRefused`, "uses no other cluster, and a restore only while its own is silent".
