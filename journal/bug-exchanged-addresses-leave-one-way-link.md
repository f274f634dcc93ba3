# Nodes that exchange addresses lose a replica

- **Found by:** the tester of recorded histories.
- **Symptom:** after nodes restarted at each other's addresses, one sent a peer's frames to the wrong node indefinitely.
- **Cause:** the map restored the old address during the token exchange. The peer then counted as live, so the updated map was ignored.
- **Fix and test:** those of [moved-cluster-never-forms-quorum](bug-moved-cluster-never-forms-quorum.md). That status missed the broken link
  is `status-misses-disconnected-replica`.
