# Storms of cold reads

## Problem

A node ran up to 256 GETs for reads, and each was retried by itself. Three nodes could so send 20,000 attempts a second to a prefix that
serves 5,500. The checks of a flush are GETs and LISTs too, so they failed with the reads. The other reads waited in one queue until their
callers left, and the oldest one started just before its timeout.

## Decision

| Rule | Why |
| --- | --- |
| The number of concurrent fetches falls by 1 for each throttled attempt, and rises by 0.02 for each success | About 2% of the attempts are then throttled, at any rate and for any number of nodes. Other calls have no window, and succeed at once or on a retry. |
| After 10 s without throttling it is 256 again | At a light load, the successes alone would take hours. |
| A read waits once, for one of 16 turns, and then starts all its fetches | In a queue of fetches, a read with several would wait for each, and fail after it had used calls. |
| That wait ends after half of the caller's timeout, with `store_unavailable` | The reads that start can finish. A burst that fits into the timeouts is only delayed. |
| No hedges and prefetches while the window is below half | They would take the calls of other reads. |

These were rejected on paper:

- **TCP's rule,** one more per round trip and half after a loss. A node's window is about 10, so a tenth of all calls would be throttled.
- **A rate that falls by a factor and grows with time.** A store that throttles 0.1% of the calls at random would hold it at a few hundred per second.
- **`unavailable` with a retry delay.** An SDK then shrinks the window that its commits share.

## Results

`benchmarks/coldreads` on 3 nodes with `--disk-cache 0 --memory-cache 16MiB --flush-interval 5s`, and a fake store that serves 1,000 reads a second.
One client sends 3,000 cold reads and 1,000 commits a second for 20 s, with timeouts of 5 s. The machine was shared.

Three runs each, alternately:

| | Before | After |
| --- | --- | --- |
| Reads that succeeded per second | 1,013; 519; 1,009 | 937; 935; 930 |
| Of 60,000 reads, timeouts | 31,679; 36,551; 31,761 | None; the excess got `store_unavailable` |
| p50 of the successful reads | 4.0 to 4.7 s | 2.6 s |
| Store calls that failed, in percent | 86; 58; 86 | 7, with the start of the storm and the store's 1% of errors |
| Oldest unflushed commit | 25 s | 6.2 to 6.5 s |
| Commit p99, ms | 140; 4,793 with 513 failures; 131 | 4.8; 13.6; 176 |

Other load tests ran beside the second run before and the third run after, so the latencies of commits are only indications. The window costs 7% of the store's rate.

The rules were not measured separately. In a lasting excess, a successful read takes half of its timeout.
