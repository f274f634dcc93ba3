# With a slow store and steady trims, erasure misses its deadline (open)

- **Found by:** the tester of storage.
- **Symptom:** 64 sessions keep their last 400 KB each, and the store takes 1 MB/s. Trimmed messages stay in the bucket past a deadline of 80 s.
- **Cause, by calculation:** a trim copies the rest of its segment, which here is the whole session. Each round therefore downloads 25 MB, uploads them, and
  reads them again before the collection: up to 25 s for each step, at any rate of commits. A removal that just misses a round also waits for that one.
  The admission reserves nothing for this, and flushes take a part of the bandwidth.
- **Tried,** one run each. The script ends at the first overdue message.

  | Change | Result |
  | --- | --- |
  | None, besides the [rate limit](store-throttling.md) | Overdue after 119 s |
  | Concurrent uploads for every erasure, and an eighth of the drain rate for commits while one is due | Overdue after 135 s, with commits near 0 for over a minute |
  | A third of that rate instead, and no batch stage while flushes are late | Overdue after about 2 minutes, with commits below 0.3 MB/s for a minute |

  Neither was kept, because both refuse most commits and still miss the deadline.
- **Not tried:** smaller segments for sessions that are trimmed often, so that a round copies less. An admission that bounds the bytes which a round can copy.
- **Test:** `test/knownbugs/slow-store-erasure-falls-behind.py`.
