# A partition without a quorum blocked large commits to others

- **Found by:** the tester of access control and resource bounds.
- **Symptom:** HTTP commits of 300 KB to a healthy partition took up to 23 s.
- **Cause:** Request memory was divided by connection, and a forwarded commit held it during all retries.
- **Fix:** A forwarded write is charged to its partition, and refused beyond that share while no leader is found. Writes that were
  forwarded before the first failed attempt have [their own fix](bug-burst-to-stalled-partition-blocks-commits.md).
- **Cost:** During a failover, such a write can get `unavailable` instead of waiting.
- **Test:** `TestCommitsWithoutALeaderLeaveRequestMemoryForOthers`
