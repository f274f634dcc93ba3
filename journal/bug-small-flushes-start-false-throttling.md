# The drain after a store outage briefly refuses commits

- **Found by:** the tester of the erasure and clock fixes.
- **Symptom:** with `--erase-deadline 10m --flush-interval 1s`, an outage of 20 s has small commits and then 60 MB. The store returns with a latency of 150 ms.
  In two runs, 7 and 10 commits got `buffer_full` within 0.3 s, at about 80 KB/s. Three variants with the default deadline had no refusal.
- **Cause, from the code:** `BacklogLimiter.EndUpload` divides the backlog by the rate of the small uploads, whose duration is only latency. The limiter came with
  [the fix for slow stores](bug-slow-store-misses-erase-deadline.md), which stays: a missed erase deadline is worse than a refusal that the SDKs retry by default.
- **Fix:** an upload that is smaller than the backlog's average memtable counts as if it had that size. Its duration may be only latency.
- **Cost:** small uploads before large memtables start the throttling later.
- **Rejected, without a trial:** a minimum duration of the slow uploads. One faster upload would restart it.
- **Test:** `TestSmallUploadsBeforeLargeBacklogStartNoThrottling`. The original script had no refusal in two runs.
