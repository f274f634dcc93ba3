# Frequent flushes exceed the write limit of one key (partly open)

- **Found by:** a tester of stores, with a mock that permits one write per second and key.
- **Symptom:** a client that flushed after each commit caused over 100 refused PUTs in 30 s, and its median flush rose from 0.3 s to 0.9 s.
- **Cause:** each publication overwrites the manifest copy, and waits for it.
- **Fix:** after one overwrite that [gets 429](bug-one-slowdown-slows-flushes-for-ten-minutes.md), the node leaves a second between the PUTs of a key for 10 minutes, and keeps the rate of its other writes.
  The same run has 1 refused PUT.
- **Remaining:** that PUT, and a flush of 1.0 s in such a loop.
- **Options rejected:**
  - The interval for every store. It would slow those flushes on S3, which has no such limit.
  - Copies under spare keys, as in commit 94fc8cef. They would remove both effects, but a restore from the copy would then miss the last flush,
    unless all readers of the bucket learn the new keys.
  - Answering before the copy is written. The copy is what reveals the loss of the last manifest.
- **Test:** `TestWriteLimitOfOneKeyIsLearnedAndSlowsNoOtherKey`.
