# A buffer that the disk limits

## Problem

At 30,000 commits/s, an outage of the store ended the commits after 87 s. Four hours are 432 million commits. Three things grew with them:

- the memtables, at about 130 bytes per commit
- the log's entry index, at 59 bytes per entry (measured below). With 12 replicas on a node, an entry has only a few commits.
- a restart, which read the whole WAL twice

## Options

| Design | Result |
| --- | --- |
| Local runs: encode each late memtable in the bucket's format, store it on each replica, truncate the log, upload later | Not built. See below. |
| Page only the memtables' index, and leave the entries in the WAL | Built, and measured with an `ArchiveDelay` of a day. Lost. |
| Page the memtables' index, and move old entries to one file per group | Chosen |

`go test ./internal/raftlog/logstore -run '^$' -bench Backlog -benchtime 1x` counts both built designs on a simulated disk, with 12 groups,
entries of 2,400 bytes and three entries per sync. The losing design is the same code without the archiver, so no commit had to be reverted.

| Per byte of entry data | In the WAL | In archives |
| --- | --: | --: |
| Stored | 1.15 | 1.03 |
| Written | 2.29 | 2.18 |
| Read by a restart, before any replay | 1.15 | 0.02 |
| Read when each group reads its entries once | 13.3 | 1.04 |
| Heap per entry, in bytes | 59 | 11 |

The benchmark's segments, and with them its spans, are 64 times smaller than the default, and the heap of archives is per span and per file.

My wrong guess was that copying the entries would double the writes. A growing WAL already writes each byte twice, because a new segment
is filled with zeros first. With archives the segments are reused instead. The second surprise was the factor 13: the groups are interleaved
more finely than a read, so each flush and each new replica read the entries of all groups. A paged entry index and segment summaries would have
fixed the memory and the restart, but not that.

Local runs would store about a sixth less (computed: no record headers), and their drain would be a plain copy. I rejected them by reasoning,
not by measurement. Raft would no longer replicate the backlog: a snapshot would have to carry hundreds of GB, a damaged run would need its own
repair from peers, and `extract`, `recover` and the rollback checks would each need a second source. Every replica would also have to produce the
same objects with the same encryption keys, and no node could use the feature before the last one is upgraded. With archives the log
stays the only truth, and no message between nodes changes.

## Decisions within the design

- **Tables are merged four at a time, up to 256 memtables.** Without merges, four hours leave about 1,000 tables per partition. With them it was 9.5.
  A table can be partly flushed, so a lookup compares each commit's log index with the tree's.
- **A restart skips the replay** of the entries that tables cover. Their footers keep the few entries that change the manifest. The checkpoint already has
  the newest membership. A table records a WAL position, so it is ignored beside a log that was rolled back.
- **Raft gets estimated sizes** for archived entries. Even four bytes per entry would be 600 MB for four hours with three commits per entry.
- **Two fills.** The thresholds that protect the disk (50% and above) still refer to the capacity. Those that mean "the flush is behind" refer to
  4 GiB, as before. The token bucket's floor of a buffer per 2,000 s would have been 250 MB/s on 500 GB, so it is capped too. With a slow store, half of the
  disk fills before the throttling starts. That is deliberate: a store that is slow for an hour then costs no commit, and the alert on the age fires after 40 s.
- **Own commit IDs test a table's session filter first.** The filters of the records take 2 bytes per commit, which is 864 MB for four hours.
- **The drain is paced.** Unpaced, it ran at 12 times the inflow of 20,000 commits/s, and the p99 of the median second was 948 ms (3 cores per node, on a busy machine).

## The drain's latency

The goal was a p99 within twice the healthy one at 30,000 commits/s, and no measurement has met it. The figures are the p99 of the median second,
with three nodes on one disk.

| State | Healthy | Drain |
| --- | --- | --- |
| Paced at 4 times the inflow | 3.9, 3.6, 3.0 ms | 12.4, 7.7, 11.9 ms |
| Also: every replica copies the backlog to its disk cache, reads reuse their memory, and files are truncated in steps | 6.8, 7.4, 7.6 ms | 110 (with steal time), 13.0, 19.6 ms |

The second row changes three things at once, so it proves nothing about any one of them.

- The cache's copies took twice the CPU time of the uploads, and 2 GB of published backlog waited for them. A large backlog now skips the cache.
- A drain allocated 440 MB/s, two thirds of it for reads, so a mark phase of 20 ms ran every second. Those reads now use `mempool.Arena`.
- Removing a file of 20 MB stalls other syncs on ext4 with `discard`: 6 to 8% of the time was in syncs above 3 ms. Truncating in steps of 1 MiB
  gave 1 to 2%, but doubled the median sync. I took it out again, because the whole benchmark showed no gain.

The final combination is the first row with reused memory. Its latency has not been measured.

## A verification that looked like a hang

A run with 145 s of load once exceeded a limit of 240 s. Repeated without that limit, it ended after 248 s with all 21.7 million messages
correct. Directly after a drain no merge has run, so each of the 60,000 sessions is spread over many flushes. Reading them took 400,000 GETs,
which the fake store limits to 5,500 a second. It answered 166,000 more with SlowDown, and every 10 s had progress.

## The drain's latency, again

These runs had three nodes of 2 cores on a virtual machine with one disk. The ratio is the drain's p99 in the median second to the healthy one.

- **The benchmark was wrong in three ways.** The restarted node was not pinned to its cores. Only the drain paid for reading the metrics
  every second. The drain's rate assumed a backlog that began empty and ended 20 s old, which gave 2.8 times the inflow for a real 3.4.
- **It is the disk, not the processors.** The late flushes took 9% of a node's CPU time, while the p99 of the WAL's syncs rose from 0.4 to
  between 3 and 13 ms. On a tmpfs the ratio was 1.2. In a trace, WAL calls had a p99 of 2.2 ms alone, and of 6 to 8 ms beside any other
  I/O of that node: archive passes, index files, reads of the backlog or removals. Archive passes had the most time, but no kind dominated.
- **The end of a drain reads up to 500 MB/s per node.** The last 40 s of a backlog are still in the WAL, where the groups are interleaved. Not fixed.
- **A light load drains at up to 20 times its inflow,** because of the minimum of 48 MiB/s. I built a rate that follows the inflow of each
  memtable instead. At 4,000 commits/s it drained at 5 times the inflow instead of 10, with ratios of 2.4 and 5.0 against 2.3 and 3.1.
  Steal time of up to 1.8 cores dominated those runs.
  I took it out (commit 2a9587c has it), and put it back after six pairs, each on one machine and in alternating order. It won all six: the
  drain's p99 was 10.5, 6.4, 9.3, 6.8, 6.9 and 9.8 ms, against 13.0, 10.4, 13.5, 9.4, 12.3 and 27.3. The drain took 28 s instead of 14 to 20.
- **The goal is still missed.** At 15,000 commits/s, four runs with almost no steal time had ratios of 2.5, 3.5, 2.5 and 3.6. One disk per
  node has not been measured.
