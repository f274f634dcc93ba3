# Two FIFO semaphores let one tenant starve the others

Admission is fair by token, but two later waits served all tokens in arrival order.

- **Cold reads.** With 1,000 cold reads of one tenant in flight and a store that allows 500 GETs per second, 15 of another tenant's 40 cold reads got
  `store_unavailable`, and 25 of 40 with 10,000. They waited behind the whole backlog for a turn of `cache.fetchWindow`.
- **New watches.** A router has at most 256 unanswered requests for subscriptions per partition. While one tenant of a shared Go client started 2,000 prefix watches,
  all 40 of another's timed out. A node's own router, which serves event streams and prefix watches, has the same window.

Both are now a `sched.FairSemaphore`, which is round-robin by token and gives one token half of its capacity. Round-robin alone would not do,
because the units of a token can stay held for seconds. The capacities are doubled, so a single token has the same bounds as before.

Tests: `TestBacklogOfOneTokenDoesNotDelayAnother` and `TestUnansweredWatchesOfOneTokenDelayNoOther`.
