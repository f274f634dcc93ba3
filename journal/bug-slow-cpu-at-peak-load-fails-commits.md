# A node with half of its CPU fails a few commits at peak load (open)

- **Found by:** seed 40000 of `TestSlowCPUAtPeakLoadFailsNoCommit` at `40f6769e`. The test is right.
- **Symptom:** 7 of 66,000 commits exceed their timeout of 2 s. Nothing is lost.
- **Rate:** 5 of 65 seeds at `40f6769e`, and 5 of 64 at `3728e5f`. Three and two of them fail 1 to 7 commits. In the others, the p99 is 34 to 37 ms when 8 s have passed
  since the fault's end, which is above the limit of 1.5 times its earlier value.
- **Cause, in that seed:** the balancer moves the node's four leaderships over 1.7 s, and two of them go to one node, which then saturates too. The commits that time out
  start in the fault's second second. The cause of the raised p99 was not examined.
- **Attempts:** none. [balancer.md](balancer.md) and [credits.md](credits.md) have the earlier ones.
- **Test:** `test/knownbugs/slow-cpu-at-peak-load-fails-commits.py`.
