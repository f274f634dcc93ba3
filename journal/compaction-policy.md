# Compaction policy

## Problem

A session gains one extent per flush, so a cold read of a 30-minute session needs 180 GETs. Rewriting
data fixes that, but at most 3 bytes may be uploaded per stored byte, and a flush with all its background
work may cost 4 store writes (400/s for 1,000 partitions). The flush itself takes 1 byte and 3 writes.
Two full rewrites and the indexes therefore do not fit.

## Method

`go test ./internal/compaction -run '^$' -bench Policy -benchtime 1x` runs the real flush, compaction and
collection code in virtual time: one partition, 1,080 flushes at 10 s, 100 live sessions with log-normal
rates (mean 5 KB per flush) and lifetimes, no removals. After 3 idle minutes, each finished session is
read with an empty cache. "1 MB" is the sessions of 0.5 to 2 MB. Writes exclude the manifests of
maintenance edits, which a real partition publishes with the next flush. The results are counts from a
seeded run.

The policies differ in the rewrite credit of a flush. The fan-in rows change `dataFanIn` in `policy.go`.

| Policy | Uploaded per stored byte | Writes per flush | Most runs | 1 MB GETs p50, p90: lifetime 170 s | Lifetime 30 min |
| --- | --- | --- | --- | --- | --- |
| Merge only indexes | 1.02 | 3.23 | 36 | 43, 123 | 187, 406 |
| Rewrite data once | 2.05 | 3.30 | 36 | 4, 9 | 12, 26 |
| Rewrite in every merge | 3.95 | 3.36 | 36 | 1, 1 | 1, 2 |
| **Credit of 2.9, fan-in 16** | 2.92 | 3.32 | 36 | 2, 3 | 3, 6 |
| Credit of 2.9, fan-in 8 | 2.93 | 3.47 | 23 | 3, 5 | 6, 14 |
| Credit of 2.9, fan-in 32 | 2.90 | 3.27 | 65 | 1, 2 | 2, 3 |

## Choice

Rewriting once misses the 4 GETs, and rewriting always misses the 3 bytes by an amount that grows with
each tier. Credit pays for one full rewrite and 90% of a second, whatever the sizes and idle periods are.

Fan-in 32 reads better, but was not chosen. Its 65 runs are each a filter lookup on the event loop for
every new session. Its second rewrite comes after 2.8 hours instead of 43 minutes, so this benchmark, which
ends just after it, shows its best moment. And that job is four times as long, while flushes add runs.

The price of fan-in 16: a tenth of the 1 MB sessions in the 30-minute workload need 6 GETs or more.

## Not tried

Credit is spent on the smallest objects, whether or not their sessions are fragmented, so a workload of
one-commit sessions is rewritten for nothing. A first pass over the index could rank objects by fragments
per byte, and unfinished sessions could go to objects of their own so that the second rewrite skips the
finished ones. Neither needs a format change.

The benchmark's flushes are 0.5 MB. With 16 MiB objects the counts should be similar, because a session
is a small part of an object in both cases, but that was not measured.

## Collection: what the model test and review found

`TestRandomHistoryMatchesTheModelAndLeavesNoGarbage` mixes commits, removals, splits, restarts, restores,
failed and late PUTs. It requires equality with a model, erasure within the deadline, no unreferenced key
and no idle write.

- Test: log index 0 meant "nothing collected yet", but is also a restored manifest's index. An idle restored
  partition kept the old generation's manifests.
- Review: orphans were listed by the partition's first hash. That missed the objects of a half that never
  published before a restore. The listing now covers the whole range.
- Review: a half was taken as unpublished if its manifest was absent from an earlier listing. Among many
  busy descendants one always publishes in between, so ancestors would have stayed.
- Review: an export that lost an object in the middle of a large session could only fail. It now fetches a
  session completely before it emits any of it.

Five planted bugs: dropping tombstones in any merge, not cutting removed messages, collecting a parent
before both halves have published, omitting the fence, and ignoring a half's references to its parent. The
tests caught the first four. The fifth passed, because all maintainers ran at the same pace, and got a test.
