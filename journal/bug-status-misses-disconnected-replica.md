# Status had no problem while a voter did not replicate

- **Found by:** the tester of upgrades and status.
- **Symptom:** "No problems" with a failed link or a hanging disk. The next restart stopped partitions.
- **Cause:** A voter counted as live if its node reported.
- **Fix:** The controller leader requires evidence from each replica: it knows a leader, that leader counts it as current,
  and it has applied what its group had applied earlier. Without that for five report intervals it lags, and counts neither
  in status nor in the metric.
- **Cost:** Two report fields. A lagging replica is reported, but not moved.
- **Test:** `TestStatusReportsReplicasBehindFailedLink`, `TestStatusReportsVoterWithStalledLog`.
