# A reboot, a stop and a kill in one store outage lose the disk proof

- **Found by:** the tester of the disk proofs.
- **Symptom:** beside a dead node and in a store outage, a node reboots gracefully, restarts after SIGTERM and restarts after SIGKILL. When the
  store returns, nothing commits and status asks for `recover`. No data is lost.
- **Cause (by reading):** the second boot's shutdown replaces the peer's record of the first, but the position file still links to the first.
- **Open:** no fix has been attempted. `noteShutdown` could store the accepted boot ID in the position file; check that in `test/rejoinmodel` first.
- **Test:** `test/knownbugs/replicas/passed-on-shutdown-loses-disk-proof.py`, which is expected to fail.
