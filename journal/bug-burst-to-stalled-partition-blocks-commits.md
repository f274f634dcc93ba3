# A burst to a partition that had just lost its quorum blocked large commits to others

- **Found by:** the tester of the fixes for disks and resource bounds.
- **Symptom:** After 40 simultaneous commits of 1 MiB to that partition, commits of 300 KB to a healthy one took 15 to 24 s.
- **Cause:** Writes that were forwarded before the first failed attempt could exceed their partition's share of the request memory, and kept
  it until their timeout.
- **Fix:** Such a write is canceled once the leader has been missing for 1 s.
- **Cost:** It gets `unavailable` or `outcome_unknown` instead of waiting through a longer election.
- **Test:** `TestBurstBeforeALeaderLossReturnsItsExcessMemory`.
