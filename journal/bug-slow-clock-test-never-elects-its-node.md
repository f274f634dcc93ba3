# A test of slow clocks often could not make its node a leader

- **Found by:** seed 40002 of `TestSlowClockOfLeaderDeletesNoSessionWhileFollowerIsStopped`. The test's setup was wrong.
- **Symptom:** "a commit on A did not happen", in 6 of 48 seeds, and in 3 of 48 at `3728e5f`. The cluster had leaders and served commits through B.
- **Cause:** the test restarted B at most 3 s after its last start, to cause an election. In those seeds B won nearly every one, and the balancer needs about 3 s to move a partition to A.
- **Fix:** the test tries every session for 8 s before it restarts B. Its assertions are unchanged.
- **Result:** 120 of 120 seeds pass, and the test still catches the planted bug `confirm-clock-by-stopped-node`.
