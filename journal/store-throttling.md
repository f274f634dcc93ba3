# A rate limit for the calls of a node

## Problem

Each call retried by itself, from 25 ms on, and gave up after 8 attempts. Its caller then repeated a whole check or merge. A store that permitted 60% of
the needed reads received 15 times that limit, so a call rarely succeeded and a chain of calls never did
([the bug](bug-throttled-store-stops-flushes-and-erasure.md)).

## Options

Only the last was built. The others were rejected by calculation.

| Option | Result |
| --- | --- |
| A window of concurrent calls, as the cache has in commit 94fc8cef | One call at a time is still 33 per second at 30 ms, so 18 nodes send 8 times a limit of 75 |
| The AWS SDK's adaptive retry mode | It has no priorities, does not run in the simulation, and shares the quota that stops all retries in an outage |
| A decrease for each throttled call, and growth by time alone | A store that throttles 1% of the calls at any rate would hold a node near 170 calls per second |
| A rate from the accepted calls of the last period | One throttled call of an idle node would set the minimum rate before a burst of reads |
| A strict priority of flushes | Reads and erasures stop for as long as the commits exceed the store's rate |
| A rate for reads and one for writes, changed by each answer and by time, with weighted turns | Chosen |

## Design

A throttled request multiplies the rate by 0.9 and an accepted one by 1.06. These cancel at 36% of throttled requests, whatever the rate, so the store stays
fully used and 16 attempts suffice. The growth by time lets a node with few calls recover in under 7 s, and favors the nodes with the lowest rates. A wave
of requests that were sent together lowers the rate at most fourfold, and raises it at most by half. The limiter replaces the S3 client's own retries of throttled requests. It lies below
the ownership guard, so that the guard's reads of the marker count as reads. The controller's calls and the health probe bypass it.

## Measurements

Simulation of 3 nodes and 6 partitions, with 7 seeds. "Before" is one seed of the same test without the limiter. The factors were 0.85 and 1.03;
[the later ones](bug-random-slowdown-collapses-throughput.md) have their own measurements.

| The store permits | Calls throttled | Permitted calls used | Commits acknowledged | Before: throttled, acknowledged |
| --- | --- | --- | --- | --- |
| 60% of the reads | 16% | 95% or more | 67 to 74% | Passed the test |
| 20% of the reads | 20% | 96% or more | 24 to 36% | 57%, 12% |
| 60% of the writes | 20% | 99% or more | 76 to 84% | Passed the test |
| 20% of the writes | 32% | 97% or more | 15 to 20% | 70%, 4% |

The buffers still fill during the measured minute, so a share of commits can exceed that of the calls.

## Wrong guesses

- A follower's download of index files had the priority of reads. It is what releases that buffer, and one seed reached 1.15 of the limit.
- A merge that repeated its calls for a minute delayed `compaction_failing` to three minutes. It now reports the third failure of a call.
- A limit for one key would lower the rate of all writes, so [it is recognized](bug-per-key-write-limit-slows-flush.md).

## Remaining

- With throttled reads, the followers' buffers stay full, and commits get `buffer_full` in bursts: some seconds acknowledge none. The admission measures
  uploads, not downloads.
- The minimum of 2 calls per second and direction is 2,000 for 1,000 nodes. Below that, the share of throttled calls rises.
- A store that throttles well over 36% of the calls at any rate holds a node at a low rate.
- A prefix that accepts some calls and throttles others [can lower the rate of all](bug-throttled-prefix-slows-other-partitions.md).
- The command-line tools have no limiter.
