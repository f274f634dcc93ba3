# A slow store delayed erasure without backpressure

- **Found by:** the simulation, whose workload was then restricted instead, and again by the reviewer of the history.
- **Symptom:** with commits faster than the store, a delete was unflushed after its erase deadline, and no commit was refused.
- **Cause:** a removal is flushed in log order, and admission considered only the buffer's fill. Merges also took the bandwidth that
  the erasure needed.
- **Fix:** each leader measures the drain time of its partition's backlog. Above an eighth of the deadline, a token bucket admits between
  0.5 and 1.25 times the drain rate. It starts only after two successive uploads were slower than the commits, and pauses while uploads
  fail or hang. Meanwhile merges and erasure jobs copy only what they must.
- **Cost:** a lasting overload gets `buffer_full` at 3 hours of backlog by default, before the disks are half full. The commit path has one more
  token bucket.
- **Test:** `TestErasureMeetsDeadlineWithSlowStore` (each second admitted 63 to 82 commits for a store that takes 80),
  `TestOutageBeyondEraseDeadlineRefusesNoCommit`, `TestBacklogLimiterThrottlesOnlyWhileSlowUploadsSucceed`. The erasure check of `TestRandomFaults`
  has its unrestricted workload again.
- **Failed attempts:** waiting for four slow uploads reacted only after 180 s with uploads of a minute. Throttling alone missed the deadline behind an ordinary merge.

## Real processes still missed the deadline

- **Causes:** the first two uploads took longer than a short deadline, and nothing was refused meanwhile. Memtables grew to their full size behind them,
  so one upload took 30 to 70 s. A split started the measurement again.
- **Fix:** the S3 client reports the bytes that leave a backed-up send queue, which distinguishes a slow store from a hanging one. That rate starts the
  throttling after a sixteenth of the deadline. While such reports arrive, a memtable is sealed at a third of the target drain time.
- **Result:** one run each, with about 3.5 MB/s of commits. With a store of 1 MB/s and a deadline of 40 s, the erasure ended within 28 s. With 3 MB/s and 80 s,
  it ended within 53 s.
- **Failed attempt:** with the reports alone, the delete was flushed in time, but both erasures were overdue after a split.
- **Cost:** with a short deadline, a requested split waits until the store keeps up. Only Linux reports the send queue.
- **Tests:** `TestProgressOfUnfinishedUploadsStartsThrottling`, `TestSlowPutReportsProgressBeforeItEnds`, `TestSlowStoreSealsMemtablesEarly`.

## Open: outage-backlog-misses-erase-deadline

An outage must refuse no commit, so its backlog can need longer than the deadline to drain. Refusing every later commit does not shorten it. Refusing the delete
would keep the session readable. A fix needs flushes out of log order, and a log that drops unflushed entries; it was not attempted.

The simulation showed this in seeds 1358 and 6041 of an earlier commit. The first began its check with a backlog that was 20 s old, for a deadline of 10 s.
Both pass at `86bef85`, which is no evidence of a fix: each change of the code changes the schedules.
