# Random SlowDown held a node at a few calls per second (partly open)

- **Found by:** the reviewer of the [rate limit](store-throttling.md), before its release.
- **Symptom:** a store answered 30% of the calls with `SlowDown`, at any rate. 2,265 of 3,000 cold reads at 100 per second failed or were never sent.
  Without the limiter none did, and their median was 0.04 s.
- **Cause:** the rate fell for as long as over 15% of the requests were throttled, also if that did not lower the share.
- **Fix:** the factors cancel at 36%. A wave of accepted requests raises the rate at most by half. No read of that run fails, and the median is 0.04 s.
- **Options,** in the unit tests, with 64 callers and 30 ms per call:

  | Factors, and bound of a wave | Accepted calls per second with 30% throttled | Throttled per accepted call at a limit of 1,000 per second |
  | --- | --- | --- |
  | 0.85 and 1.03, none | Not measured; 27 with 20% | 0.79 |
  | 0.85 and 1.1, none | Not measured | 1.2, and calls fail |
  | 0.9 and 1.06, none | Not measured | 1.1, and calls fail |
  | 0.9 and 1.06, 2 | 1,120 | 0.72 |
  | 0.9 and 1.06, 1.5 (chosen) | 1,110 | 0.35 |
  | 0.95 and 1.028, 1.5 | 1,140 | 0.46 |

  With 0.95 and 1.027, the simulation throttled 49% of the calls at the lowest limit.
- **Cost:** a store with a real limit throttles 36 to 45% of the calls in the simulation, instead of 16 to 32%. With 20% of the reads, the nodes acknowledge 14 to 42% of
  the commits, instead of 24 to 36%. In that case a buffer of 16 MiB also exceeds the test's bound of 1.05 more often, by up to 0.04: in 3 of 18 seeds, instead of
  1 of 92. It was a node at `MaxFollowerFill` that grew by up to 1 MB in a second. The probable cause, which was not confirmed, is a follower that the quorum
  needs again and that gets its backlog.
- **Remaining:** with half of the calls throttled at any rate, the reads collapse as before. Without the limiter, 2 of 3,000 failed. One node of a large cluster
  cannot tell that from a limit that the others exceed, because its own rate does not change the share in either case.
- **Why the limiter stays:** without it, a store with a real rate limit stops all flushes, which is worse and more likely.
- **Not tried:** a share that the controller computes from the calls of all nodes.
- **Tests:** `TestThrottlingThatDoesNotDependOnTheRateKeepsItHigh`, and `test/knownbugs/frequent-slowdown-collapses-throughput.py` for the remainder.
