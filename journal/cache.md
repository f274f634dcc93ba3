# Range cache

## Problem

A live session's tail must be readable in under 10 ms after its flush, and a GET takes 30 ms. A node inserts
10 to 100 MB/s. Reads are ranges of 1 to 100 KiB. The disk tier shares the device with the WAL, and removed
messages must leave it.

## Options

| Option | Result |
| --- | --- |
| Fixed blocks with LRU | Rejected on paper. A reader does not know an object's size, so it cannot round a GET up to a block. |
| One allocation and one file per object | Rejected on paper. It touches fresh memory and allocates file extents at the insertion rate. |
| A log of 1 MiB segments, first in, first out, with an extent index | Chosen. Buffers and file regions are recycled, and extents have no pointers. |

A hit does not renew a segment. A range that is read often is fetched again once per pass of the log, which
also gives `MaxAge` a simple meaning.

Erasure reuses the write path. A released disk slot is the first to be overwritten. If none reuses it within
10 s it is zeroed, or its file is removed if that is otherwise empty.

## Wrong guess

The disk writer first took the oldest segment without a disk copy, as the one closest to being lost. Above
the write rate, that segment is recycled while it is being written, and the write is discarded. A test that
inserted 200 MB/s for 0.1 s into a 256 KiB cache found 16 KiB on disk, not 2.5 MB. The writer now takes the
oldest one outside the oldest eighth of memory. Taking the newest lost segments too (storage-targets.md).

## Effect on the WAL

A throwaway program wrote and synced 16 KiB in a loop, with direct I/O into an existing file, for 3 s per
run. Three alternating runs on the development machine's disk, in milliseconds:

| Other load on the disk | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| None | 0.22 to 0.34 | 0.50 to 0.57 | 0.67 to 0.84 |
| 3 caches, each inserting 28 MB/s into growing files | 0.27 to 0.28 | 0.74 to 0.83 | 1.5 to 2.7 |
| The on-disk fake store, receiving 84 MB/s | 0.25 to 0.34 | 0.92 to 1.14 | 2.6 to 4.8 |

The cache wrote 128 KiB at a time (now 256, see background-work.md), at most 25 MB/s unless it is behind (see storage-targets.md), and after a slow write pauses for as long as it took.
Other write sizes and unpaced writes were not measured. For the lowest tail latency on one shared disk, keep
the fake store in memory or on another device.

## A disk cache by session, on every replica

The disk tier described above is gone; `ba119d0` replaced it. It was addressed by object, so only the node that uploaded an
object had it, each merge wrote the same commits again, and a restart discarded it. A new leader sent its tail reads to the store,
and after a restart in an outage no flushed commit was readable.

| Option | Result |
| --- | --- |
| Followers download each new object | Rejected on paper: two more downloads of every flush and merge. |
| Followers encode the leader's objects from their logs | Rejected on paper: the next merge invalidates them. |
| Every replica copies its log to a cache by session and message index | Chosen. It needs no network traffic, and merges change nothing. |

Five nodes on loopback under `fleet` with 6,000 commits/s, 12,000 sessions and 50 clients; one node was killed after 60 s. Three
alternating runs of `ba119d0` and its parent. The GETs are those of the cluster, and the other rows are sums of the four survivors.

| | Before | After |
| --- | --- | --- |
| Ranges that reads fetched in the 20 s after the kill | 1,302; 1,020; 1,525 | 0; 0; 0 |
| All GETs in those 20 s | 1,642; 1,378; 1,877 | 293; 299; 306 |
| All GETs in 40 healthy seconds | 663; 647; 654 | 656; 660; 664 |
| MB written to the disk in those 40 s | 1,063; 1,036; 1,308 | 1,713; 1,760; 1,739 |
| Of these, by the new cache | | 590; 594; 594 |
| CPU seconds in those 40 s | 121; 134; 157 | 147; 149; 168 |

The machine was busy, so the CPU figures are noisy, but each pair is higher. In one profile of 30 s the copy took 3.0% of a node's
CPU. Latency was not measured. The run is too short to fill the old memory tier for long, so it may understate the old disk writes.

Another cost: the scrub can store a damaged object again only while it is in memory. The new cache has no whole objects.

### Mistakes in the first version

- It used the rewrite version that reads report. A recovery raises that before older memtables are flushed, so two contents of one
  message could share it. A head from before the recovery is now not cached.
- It skipped spilled memtables, so a drained backlog was cold in the next outage.
- It kept fetched commits only in memory, which left a resumed session colder than before.
- It shrank only below 2 GiB of free space. On a large disk the buffer refuses commits before that.

## Gaps

A replica lacked what was flushed before it arrived or while it was down. After a rolling restart every node had such a gap, so the
next outage failed reads of live sessions.

| Option | Result |
| --- | --- |
| Each replica downloads what it lacks | Chosen. By itself it is too late for an outage that begins within minutes, and for a rebuild during one. |
| A read asks the other replicas | Chosen too. By itself it fails once each replica has missed a truncation of the session, or was replaced. |
| Warming from the other replicas | Not built. It would work during an outage, but needs one random disk read on a busy node per session and flush. |
| A read asks the other replicas before the store | Rejected on paper. Every cold read would wait for them, and for the timeout of one that is down. |

A pass compares the cache's index with the newest runs, so no list of gaps has to be stored or kept right across merges and splits.

Wrong guess: that two running replicas always have everything between them after a rolling restart. The first scenario showed that a
replica which misses a truncation cannot prove its older messages, and drops them.

The first version also lost a download that a truncation overtook, because the index ignored entries of an older rewrite version. We
found that by reading the code after 1 of 21 runs of the end-to-end test had failed. With the fix, none of 56 did.

Three processes took 370,000 commits to 2,000 sessions, every seventh with a truncation, while each node in turn was down for 22 s. The
store stopped 25 s after the last return, and two nodes were then killed and restarted. One run each:

| | Before | After |
| --- | --- | --- |
| Sessions that could not be read whole | 2,000 | 0 |
| MB that each node had written to its cache | 242, 164, 83 | 296, 295, 295 |
| MB that each node downloaded | | 53, 132, 223 |

## Cold reads did not regress

The year benchmark reported 4 to 5 GETs for a session of 1 MB, where `51fb73e` had published 1.1 on average. Its model had changed:
sessions now span 190 flushes instead of 4 (years-of-data.md). `BenchmarkPolicy` gives the same counts for `51fb73e` and today's code: a
p50 and p90 of 2 and 3 for sessions of 170 s, and of 3 and 6 for 30 minutes. Fewer GETs need more than 3 uploads per byte, or the
fan-in of 32 that compaction-policy.md rejected.

## 600,000 live sessions, and 100,000 commits/s

At 40,000 commits/s, 600,000 live sessions caused 2,575 GETs/s, because the index was fixed at 64 MiB. Above an inflow of 150 MiB/s no replica filled the cache, which caused 3,300.

- The index now takes up to half of the memory that the node's other allowances leave. On the Go heap it would have taken the room of garbage and multiplied the collections, so its
  slabs are mapped, and a chained table with linear hashing replaces the Go map.
- Leaders always fill. Copying a commit costs about 3 us, and a GET over 100. Only followers yield to a high inflow or a congestion, which removes two thirds of the writes. A
  failover at such a load still starts with a cold cache. The threshold stays a constant: no measurement of the disk was tried.
- Merges and the verification of their outputs then made all GETs: 225/s at 100,000 commits/s. A merge needs one per input run and batch, so it takes batches of 64 MiB if memory is spare,
  and both fetch up to 8 MiB at once instead of 2.

`fleet` with 600,000 sessions on 3 nodes of 4 cores and tmpfs, in one window of 30 to 33 s each. The machine was shared, so these runs say nothing about latency.

| Commits/s | GETs/s | Of those, by reads in the whole window |
| --: | --: | --: |
| 40,000 | 21 | 0 |
| 100,000, before the larger batches | 225 | 2 |
| 100,000 | 75, without a verification in the window, which adds about 15 | 1 |
