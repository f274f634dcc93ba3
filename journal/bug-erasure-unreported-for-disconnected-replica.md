# A lagging replica counted as erased

- **Found by:** the tester of upgrades and status; the simulation found a variant with a stalled WAL read.
- **Symptom:** No pending erasure, while a running node that had not applied the delete kept the messages.
- **Cause:** Only silent and waiting nodes and former logs counted as holders.
- **Fix:** So does a node with a [lagging replica](bug-status-misses-disconnected-replica.md).
- **Cost:** An erasure stays pending for a quarter of the deadline after the replica has caught up.
- **Test:** `TestStatusReportsReplicasBehindFailedLink`, `TestOnlyReplicaThatStopsApplyingLags`.
