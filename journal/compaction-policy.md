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

## The policy in release 0.5.0

A run is *full* at 4 million sessions, 262,144 objects or an index of 1 GiB. The tiers apply to the runs after the last full
one, and a merge ends with the run that makes its output full. A job therefore reads one run, or less than two full ones, at any
size of the partition. Older neighbors are merged once they are together less than full.

After 25 s without a flush, the runs of tiers 0 and 1 are merged if there are at least 3. Fewer flushes are merged if they
exceed 1 MiB, so that they are encrypted before an erasure would have to copy them.

A budget, the *credit*, limits how often data is rewritten, and gives the last column. Each flush adds 2.9 times its size to its
run's credit, and each upload is subtracted, as is 2.9 times what a merge saves by packing. A merge copies objects while the credit of its input runs lasts. It takes the unencrypted
ones first, and then the smallest, because those hold the shortest extents. It spends at most twice the bytes that it adds to its largest merged run, and an erasure
at most twice its unencrypted bytes. Index merges and erasure proceed without credit.

A node runs at most two compactions, and a partition one. Each is paced at 24 MiB/s, or at 4 times its
partition's flush rate if that is more. On a busy node a merge yields. A merge streams: it holds two batches of 16 MiB of input (64 MiB with 1 GiB of spare memory), two
output objects, a filter of 2 bytes per session, and the object tables of its runs. It
encrypts what it copies.

While a flush of the node is more than 5 s overdue or its buffer is over 30% full, new merges of active partitions rewrite
only indexes and keep their credit. Other merges wait or pause, each for at most 2 minutes or a
fortieth of the erase deadline. Erasure does not wait.

A merge uploads one object at a time. An erasure job that starts while no flush is late uploads up to 8, within 32 MiB.

## Collection in release 0.5.0

With a history window, replaced objects and old manifests move to the history at these times, and are deleted later.

| What | When it is deleted |
| --- | --- |
| Replaced data objects and index files | They join the manifest's delete list in the edit that replaces them. Once that manifest is published, they are deleted in one batch per minute, or every 5 minutes if the flushes are few and small, after 5 s of grace for readers, which an erasure skips after half of its deadline. |
| Old manifests | In the same batch, once a newer one is published |
| Deduplication sections | Dropped when the leader's node has seen them for `--dedup-window` of monotonic time and their newest commit ID is that old by the wall clocks of the leader and of a follower. An idle partition keeps them until its next flush, unless one has a caller's own commit ID, their files may have a deleted session's ID, or a voter's index is full. A full index also rewrites runs without their expired sections, and starts an erasure 25 s after a removal. |
| Orphans of failed, late or stale uploads | Found by listing the partition's keys a minute after a leader starts, and then every eighth of the erase deadline (3 hours by default, at most 6) |
| Objects of a split parent or an earlier generation | Found by the same listing, every 5 minutes while some remain, and deleted at once |

One job frees at most 16,384 objects besides those that it copies. The others stay in its run's object table, and further jobs
free them: unencrypted ones before the erasure ends, and encrypted ones if they are 16 times as large as the run's index, or else
with its next merge. From 32,768 keys on, the delete list is *full*: it is executed at once, merges rewrite only indexes, and
other jobs wait.

Before it deletes, the leader reads the newest manifest, and verifies the checksums of each replacement.

The intervals shrink with a short erase deadline. An idle partition writes nothing once it is clean. It
still lists its keys in the search for orphans.

An edit for which the leader has stopped waiting can still be committed, and would then refer to its objects. An unreferenced
object is therefore not yet an orphan. The leader first commits a fence, after which the edits of all ended jobs are rejected. Only keys
that are unreferenced after the fence join the delete list.

A search compares a million keys at a time with the object tables, in 16 MiB.

After a split, the halves share the parent's encrypted objects for as long as they need them. Each rewrites the index and
copies its part of the unencrypted objects, 10 minutes later or after a fortieth of the erase deadline if that is sooner. The
leftmost descendant lists an ancestor's key for deletion when every descendant has published a manifest without it.
A restore copies nothing: each partition keeps the objects of its range.

An election or a split cancels the running job, but not the timers. Each node keeps them in memory from
one of its leaderships to the next: the age of deduplication sections and of inherited objects, the next
search for orphans, and the time and position of the `--retention` scan. That scan runs a minute after a
replica starts and then hourly, or every quarter of the retention time if that is shorter. It skips the merged runs without an old session.

A requested split waits up to a minute, or half of the erase deadline, for a due erasure and for the deletion of an earlier
split's parent. With a deadline below two minutes, it then waits up to as long again for the removals that are due by then, within that minute.

After a canceled job, the node's next job on that partition rewrites half as many objects, but at least 16.
Each finished job doubles the limit, so a long erasure also advances during short leaderships.
