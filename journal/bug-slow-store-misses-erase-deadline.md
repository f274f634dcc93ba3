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

## Still open

Admission cannot shorten a backlog that it has accepted during an outage, or before the store's rate was known. Until an upload ends, a slow
store looks like a hanging one, for which no commit may be refused. The script deletes after 25 s, behind about 100 s of backlog, with a deadline of 40 s.

Of 52 simulations that were selected for a long outage, a slow store and a high load, 4 missed their deadline before the fix and 2 after it (seeds 1358 and 6041).
The first began the check with a backlog that was 20 s old, for a deadline of 10 s. A fix needs flushes out of log order, and a log that drops unflushed entries.

Each split or election also starts the measurement again. With real processes, commits of 3.7 MB/s, a store of 3 MB/s and a deadline of 80 s, throttling
began after about 20 s, and ended after what was probably a split. The next uploads took 70 s each, and the deadline was missed. It must be many times the duration of one upload.
