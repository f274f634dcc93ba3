# Background work

## Problem

A second with a flush had a higher commit p99 than one without. Under `fleet`, all three nodes flushed at the same instant
every 4 s and at full speed. Each flush allocated 16 MiB buffers, which a `sync.Pool` lost at the next collection, and so started
a collection. The event loop allocated and rehashed megabytes after each seal.

## Gains

One node of three under `fleet`, seconds 12 to 24, all built from `8e12a75` with the later rows reverted. Single runs unless two
figures are given. **The effect on latency is not established.** The machine had a load average of 17 to 50 on 32 cores, the
generator's lag had a p99 of 4 to 13 ms, and the commit p99 followed that lag: 24 and 25 ms before, 20 and 39 ms after.

| Change, cumulative | Allocated MB/s | Resident MiB | Collections in 12 s | Cores |
| --- | --- | --- | --- | --- |
| None | 141, 137 | 892, 1,004 | 3, 3 | 1.77, 1.82 |
| The fake store confirms CRC-32C | 141 | 959 | 3 | 1.85 |
| Cache segments and upload buffers outside the heap | 117 | 586 | 10 | 1.83 |
| Small pages as stored payloads | 108 | 593 | 9 | 1.84 |
| Pacing and staggering | 103 | 659 | 6 | 1.78 |
| Memtables in chunks, reused download buffers, no decoded copy of a page's first commit | 97, 92 | 609, 597 | 6, 5 | 1.70, 1.74 |

A smaller live heap makes collections more frequent at the same `GOGC`: the cache had acted as ballast. Pacing keeps log entries
in memory for longer, and raises the age of the oldest unflushed commit from about 4.5 to 6.5 s. During a compaction, a node now
allocates 112 MB/s against 106 before it starts (one run of 100 s).

CPU seconds in a profile of 9 s under `append` at 250,000/s, one run each. Both runs were working off a backlog.

| Work | Before | After | Change |
| --- | --- | --- | --- |
| Upload checksums | 2.13 | 0.32 | The fake store did not return the CRC-32C as S3 does, so nodes fell back to MD5. No gain on S3. |
| Flush encoding | 2.11 | 1.51 | Radix sort of deduplication records, sort keys for session IDs, reused buffers |
| The cache's copy | 0.16 | 0.32 | Not investigated |
| Applying writes | 2.05 | 2.30 | 7% more commits, and one more indirection per record |
| Merges | 0.30 | 0.54 | They fetched about 1.7 times as much |

## Disk writes: smaller is not better

We expected small I/Os to spare the WAL. A throwaway program synced 16 KiB in a loop while another thread wrote 6 MiB in each
0.55 s. Five alternating rounds on the shared machine; percentiles of the sync are weighted by time, in milliseconds:

| Other writes | p97 | p99 |
| --- | --- | --- |
| None | 0.58 | 1.1 |
| 256 KiB with `fdatasync`, unpaced | 0.54 | 1.3 |
| 64 KiB with `fdatasync`, 16 MB/s | 0.83 | 1.6 |
| 64 KiB with `sync_file_range`, 16 MB/s | 1.02 | 2.4 |
| Direct at 12 MB/s: 128, 64 and 32 KiB | 0.47, 0.58, 0.83 | 0.7, 1.5, 1.7 |
| Direct, 256 KiB at 200 MB/s; 128 KiB at 25 MB/s | 0.63; 0.66 | 1.2; 1.8 |
| Removal of 42 MiB, mounted with `discard` | 1.93 | 3.4 |

The number of writes seems to matter more than their size. We dropped `sync_file_range` for index files, write 256 KiB at a time
everywhere, and spread the removal of index files. The cache's writes and the zeroing of WAL spares follow their backlog.

## Other decisions

- **Memtables are not recycled.** Reads use their records without a reference count. Chunks of 256 records and a session table of
  256 shards avoid large allocations, and leave about 4 MB/s of garbage. The index of opaque commit IDs is still built on demand.
- **Merged objects go to the disk tier first.** At 48 MB/s they replaced the memory tier in 4 s, and reads from the disk tier took
  3% of a node's CPU. A unit test covers the change; its gain was not measured.
- **The flush rate, which sets the pace of merges, counted one flush per observation.** With merges back to back it fell towards
  zero. We found that by reading the code.
- **A page's first commit is still decompressed on the node** if it has unrequested messages, for 2% of the CPU. Avoiding that
  needs a skip count in the protocol.
- **Flush and compaction stay on the leader**, decided on paper. While every node leads one partition, moving them only permutes
  the load. With fewer leaders than nodes it would pay. Per byte committed, a leader sends 2 for replication, 1 for the flush and up
  to 1.9 for merges, which also download as much. Merges should move first: they need only the bucket and the index, which every
  replica has. The leader would lease a range of keys and commit the edit, and its cache would lack the merged objects.

## One scheduler per node

With 12 replicas per node, the minimum catch-up rate of 4 MiB/s per partition allowed 48 MiB/s to a returning node. Merges and the
scrub also kept their full pace beside a catch-up.

- **Strict priorities over one rate** were rejected on paper. A drain takes the whole rate, so merges would stop while runs
  accumulate fastest, and erasures would miss their deadline.
- **Chosen:** rates that follow a job's load add up correctly, so they stay guaranteed. Only the fixed minimums multiply, so those
  come from the node's rate, by priority. In a unit test, 12 lagging groups of one node together send 4 MiB in a second.
- **Wrong guess:** keeping unused budget for one tick of 100 ms. An idle group ticks every 500 ms, and a simulated catch-up of
  24 MiB missed its limit of 10 s. The budget is now kept for 500 ms.

It replaced the drain pacer, the scrub's two pacers and the catch-up minimum. The limit is per sender, so a node that returns to
many different leaders still gets 4 MiB/s from each. Spills, table merges, the archiver and the cache fill run one at a time per node,
and keep their own rates. Index downloads and `MinRate` still apply per job. The effect on latency was not measured.

## CPU per commit at 100,000 commits/s

Profiles of `fleet` on 3 nodes of 4 cores and tmpfs, in us per commit over all nodes. The columns differ in their load, so only large differences count.

| Work | Before, at 60,000/s with 120,000 sessions | After, at 100,000/s with 600,000 |
| --- | --: | --: |
| Copy to the disk cache | 15.4, of which 10.5 are writes to tmpfs | 3.0 |
| Flush | 3.4 | 2.2 |
| Sending uploads | 1.8 | 1.3, with those of merges |
| Merges | None in the window | 2.3, and 0.9 for verification in another run |
| Adding records to memtables | 1.5 | 0.9 |
| Reads of flushed commits | 6.3 | 9.6 |
| The whole nodes | 130 | 82, with the changes to the commit path |

- Most of the gain is that followers do not copy at this load (cache.md).
- A flush and a copy follow each session's chain of records, one cache miss after another. Walking 32 chains at once lowers that from 0.36 to 0.19 us for small commits, and from
  0.58 to 0.45 for those of 1.2 KB (`BenchmarkChanges`).
- Wrong guess: that checksums, signing and HTTP matter. An upload is almost only the kernel's copy to the socket.
- Reads are now the largest item. The tail of a slow session has one extent per flush, each with a search of 3 us in that run's index and a read of the disk cache. That read takes 7 us on tmpfs,
  and 28 us of CPU with direct I/O on the virtual disk. Not tried: taking all older extents from the cache's own index, without searching their runs.
