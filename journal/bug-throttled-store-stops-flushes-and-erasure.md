# A throttling store stops all flushes and erasures

- **Found by:** the testers of scale and of storage.
- **Symptom:** with 60% of the needed reads, 93% of 1,100 reads per second were refused, and no backlog drained. With 30 reads per second, an idle
  cluster that needed 1,800 reads missed an erase deadline of 180 s.
- **Cause:** no backoff spanned calls, and one call that had used its attempts restarted its check or discarded its merge.
- **Fix:** a [rate limit with priorities](store-throttling.md). A throttled call waits for its turn instead of failing. A merge also repeats any
  other transient failure, for up to a minute.
- **Cost:** reads of flushed data wait while the store throttles. In an outage, a merge holds its memory for that minute.
- **Options rejected:** a smaller merge after each failure, which still repeats its work. The design has the others.
- **Tests:** `TestFlushesUseTheCallsThatAThrottlingStorePermits`, `TestErasureKeepsItsProgressThroughFailedCalls`, and
  `internal/objstore/limitedstore_test.go`.
