# Graceful restarts lose the disk proof

- **Found by:** the tester of the replication fixes.
- **Symptom:** beside a dead node, three kinds of graceful restart stopped the quorum until `recover`. The disk proof had caused this.
- **Cause:** a start without the store broke the link to the clean shutdown before it. Containers with the same `--data-dir` shared one
  position file. A shutdown during a store outage leaves no record.
- **Fix:** the position file keeps the boot since which the disk has lost nothing, and is named by the node ID.
- **Open:** a shutdown during a store outage, followed by a reboot, still waits. A marker on the disk would be in every snapshot of that
  shutdown, so it proves nothing. A running peer could remember the shutdown; that is not built.
- **Test:** `TestRestartBesideDeadNodeNeedsNoOperator`, "first start after a reboot has no store".
