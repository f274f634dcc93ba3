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
  failover at such a load still starts with a cold cache. The next section replaces that threshold.
- Merges and the verification of their outputs then made all GETs: 225/s at 100,000 commits/s. A merge needs one per input run and batch, so it takes batches of 64 MiB if memory is spare,
  and both fetch up to 8 MiB at once instead of 2.

`fleet` with 600,000 sessions on 3 nodes of 4 cores and tmpfs, in one window of 30 to 33 s each. The machine was shared, so these runs say nothing about latency.

| Commits/s | GETs/s | Of those, by reads in the whole window |
| --: | --: | --: |
| 40,000 | 21 | 0 |
| 100,000, before the larger batches | 225 | 2 |
| 100,000 | 75, without a verification in the window, which adds about 15 | 1 |

## Followers copy as far as the disk allows

The limit of 150 MiB/s was too high for a cloud disk of 125 MB/s, and too low for a local one. The cache now times its writes of 128 KiB. Followers
copy while that rate is at least twice the node's inflow, because the WAL writes as much again. No disk with a throughput cap was tested.

`fleet` on 3 nodes of 4 cores and a quiet machine, over loopback. Times are in ms. The runs end before most merges, which add up to 75 GETs/s (above).
The generator's send delay had a p99 of 1.4 to 2.4 ms, and 7.5 in the third row, so no run meets the limit of 1 ms.

| Limit | Commits/s | Sessions | Disk, duration | GETs/s | Tail read p99 | Commit p50, p99 | CPU per commit, us | Not copied, MB/s | Steal, cores |
| --- | --: | --: | --- | --: | --: | --- | --: | --: | --: |
| Measured | 40,000 | 600,000 | Real, 40 s | 7 | 5.7 | 2.5, 6.3 | 153 | 0 | 0.09 |
| Measured | 40,000 | 2 million | Real, 40 s | 7 | 5.9 | 2.4, 6.5 | 151 | 0 | 0.06 |
| Constant | 100,000 | 600,000 | tmpfs, 25 s | 2,350 | 5,177 | 1,057, 5,210 | 119 | 395 | 0.74 |
| Constant | 100,000 | 600,000 | tmpfs, 25 s | 15 | 25 | 3.0, 24 | 85 | 330 | 0.04 |
| Measured | 100,000 | 600,000 | tmpfs, 25 s | 15 | 24 | 3.5, 24 | 88 | 0 | 0.10 |
| Measured | 100,000 | 600,000 | tmpfs, 25 s | 15 | 20 | 3.4, 20 | 88 | 0 | 0.06 |
| Constant | 100,000 | 2 million | tmpfs, 135 s | 5,591 | Did not finish | | 246 | 249 | 1.01 |

The followers' copies cost 3 us per commit. At 100,000 commits/s the reads miss 10 ms as the commits do, and not because of the cache. A node had at most 3 GB resident.

**A saturated cluster still lost its cache.** With 3 cores per node, 100,000 commits/s to 2 million sessions caused 2,400 to 3,600 GETs/s. The wrong guess was that the
leaders' own copies time out. Running those at full speed after 5 s, ahead of the followers', gave 3,286 GETs/s against 3,592, and was dropped. In the one run with a count, four
leaderships moved among six partitions, to followers that congestion had kept from copying. The previous leader has those commits, but a read asks it only after 200 ms. Asking it first while a
replica has gaps was not built.

## Copies and warming in release 0.5.0

The copy of a memtable starts at its seal, and is paced by the scheduler. Until then a follower
keeps the entries in memory, up to 4/7 of `--memory-cache` in addition to that cache, and reads only the rest from the WAL. A copy that has not ended 5 s after
the flush is abandoned. `qcommit_cache_disk_discarded_bytes_total` counts the memtables that were not copied.

A replica cannot copy what was flushed before it came to the node or while it was down, and after missing a truncation it drops the
session's earlier messages. It also skips a drained backlog except for the last 256 MiB. A follower skips everything while
the measured write rate of the disk is less than twice the node's inflow, and while the node is
congested.

The replica downloads what it lacks of the sessions that were written in the last 15 minutes: up to the newest 16 MiB of
each, and up to half of its share of the cache. A node does so at 8 to 24 MiB/s, while its flushes are on time and the replica would copy.
`qcommit_cache_warming_replicas` is 0 when it has finished, and `qcommit_cache_warming_bytes_total` counts the downloads.

## A saturated node keeps its cache

The moved leaderships were only half of the cause, which is why each half's fix had shown no gain by itself. A log line per copy showed the other half.

- **The copies were slower than the inflow.** Their rate is nominally twice the inflow, but a commit is charged about 1.5 times its size, a pacer makes up only 4 ms of a delay, and it
  nearly stops in a burst. On a saturated node a memtable of 64 MiB took 0.6 to 1.7 s, and a new one arrived every 0.5 s. Without pacing it takes 0.2 s. All of a node's copies now run at full speed
  while any release has waited for half of its timeout. At 30,000 commits/s none of 111 copies ended in that state.
- **Congested followers skipped their copies,** and the balancer moves leaderships just then. That saved 3 us per commit. But the tail of one of 2 million sessions spans minutes, so a gap of
  seconds causes a thousand GETs/s for that long, and those prolong the congestion. Congestion now postpones only the warming.

These are single runs of `fleet` at 100,000 commits/s with 2 million sessions, on 3 nodes of 4 cores and tmpfs. The machine was busy, and so the nodes were saturated.

| Copies | Congested followers | Seconds | Elections | Not copied, highest MB/s | Highest GETs/s | Failed requests |
| --- | --- | --: | --: | --: | --: | --: |
| Paced | Skip (before) | 70 | 27 | 457 | 5,712 | 1,102,555 |
| Paced | Copy | 35 | 10 | 337 | 2,638 | 637,152 |
| Full speed when overdue | Skip | 45 | 5 | 119 | 1,767 | 0 |
| Never paced | Copy | 30 | 9 | 0 | 20 | 17,872 |
| The same, without a yield after each 64 KiB | Copy | 30 | 8 | 0 | 18 | 12,587 |
| **Full speed when overdue** | **Copy** | The first 50 of 75 | 7 | **0** | **46** | Not separated |

The yields were a wrong guess: they cost nothing. In both runs of the last variant, the tmpfs became too slow for the followers' copies after about 55 s and 35 GB, probably at the first pages that the
VM had never written. Followers then skipped as designed, and the next ten elections caused 3,195 GETs/s. **A disk that cannot write twice the node's inflow remains a limit.**

These are single runs of `b8981ebf` on an otherwise idle VM of 32 AMD EPYC cores whose memory had been written before, over loopback. Each had no steal time, a send delay with a p99 under 0.4 ms, and no failed request.
No read missed the cache and no copy was skipped, but no leadership moved either. The nodes' memory was not limited to 8 GiB.

| Commits/s | Sessions | Disk, duration | GETs/s in windows of 14 s | Tail read p99, ms | Commit p50, p99 | Cores of the nodes |
| --: | --: | --- | --- | --: | --- | --- |
| 40,000 | 600,000 | Real, 55 s | 6 to 8 | 4.8 | 2.4, 5.4 | 6.6 |
| 100,000 | 600,000 | tmpfs, 40 s | 12 to 14 | **30** | 4.0, 31 | 9.3 |
| 100,000 | 2 million | tmpfs, 95 s | 13 to 14, and 62 to 87 with merges | **158** | 7.1, 156 | 9.2, and 10.8 with merges |

The target of under 100 GETs/s is met, and that of a tail read p99 under 10 only at 40,000. Processor time limits it at 100,000: the mean load takes over three quarters of the 12 cores, the bursts have twice that rate, and
reads queue as long as commits do.
