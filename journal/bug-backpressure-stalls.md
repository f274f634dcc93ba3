# Backpressure that stalls or ends in timeouts (not reproduced in the simulation)

- **Found by:** The benchmarks in [admission.md](admission.md) and [fair-queue.md](fair-queue.md). The review of changed fault tests found that the
  simulation did not check the periods in which this could show.
- **Slow store:** `TestAdmittedRateIsEvenWithSlowStore` skipped the time before the first upload, and then any number of seconds with less than a
  tenth of the load. Now, in every second, commits are acknowledged or get `buffer_full`. Before the first upload only a full buffer refuses
  them, and after it no second is below 80% of the mean.
- **Overload:** `TestOverloadAtPeakLoadKeepsGoodput` checked one second. It now permits no timeout in the whole run, and checks the goodput of
  every second of the overload.
- **Result:** Both pass without a change of admission. After an outage, full buffers refuse every commit with `buffer_full` until the first upload
  ends, which takes 1 to 6 s with the slow store. No space is released before that, so the earlier test, which required an even rate then, was wrong.
- **Left:** The simulation has no TCP and no S3 client. It therefore shows neither the single late uploads of real processes nor the timeouts
  that [docs/overload.md](../docs/overload.md#limits) lists. The uploads were not measured again; [the timeouts were](bug-overload-ends-in-timeouts.md).
