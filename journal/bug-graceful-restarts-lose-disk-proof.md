# Graceful restarts lose the disk proof

- **Found by:** the tester of the replication fixes.
- **Symptom:** beside a dead node, three kinds of graceful restart stopped the quorum until `recover`. The disk proof had caused this.
- **Cause:** a start without the store broke the link to the clean shutdown before it. Containers with the same `--data-dir` shared one
  position file. A shutdown during a store outage leaves no record.
- **Fix:** the position file keeps the boot since which the disk has lost nothing, and is named by the node ID.
  A node that cannot write its shutdown record sends it to its peers, which keep it in their WAL.
- **Rejected:** a marker on the node's own disk. It would be in every snapshot of that shutdown, so it proves nothing.
- **Cost:** such a shutdown takes 100 ms longer. One that reaches neither the store nor a peer, followed by a reboot, counts as a power loss.
- **Test:** `TestRestartBesideDeadNodeNeedsNoOperator`, "first start after a reboot has no store" and "shutdown without the store and reboot".
