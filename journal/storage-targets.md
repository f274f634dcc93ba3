# Storage targets

The results and the layout of the overloaded machine are in the last section. Every attempt
below is one run of `qcommit bench --workload remnant --fail-on-buffer-full`, with faults set through
`PUT /_fakestore/faults`, and `/metrics` sampled every 2 s.

## Garbage collection with a full buffer

RSS stayed under 1.5 GiB from the start, because the Go memory limit (1,348 MiB) enforces it. That hid the cost: a heap
profile at a full buffer showed 1,210 MB live, of which 510 were memtable indexes, 350 log entries, 190 the
commit cache and 96 object buffers.

| Version | Store down: commit p99 per 10 s until the buffer is full | Store slow, buffer above 80%: collections/s per node |
| --- | --- | --- |
| Up to 4 memtables hold their log entries until their uploads end | 60 to 179 ms, then 3,457 ms (a third cluster shared the cores) | Not measured |
| A node retries one upload at a time | 22 to 49 ms | 10 to 11 |
| **Also: entries are released once copied, 2 memtables' size in the budget, and 1/16 spare records instead of 1/4** | 15 to 36 ms | 0.6 to 1.9 |

The wrong guess was that only failing uploads hold memory. Slow ones do too. The last row changes three
things together. It did not lower the drain rate: 335 to 400 MB/s, against 370 to 390 in the first row.

Open: the memory limit does not follow `--buffer-limit`, and the indexes take about an eighth of the buffer.

## Live reads went to the store after a compaction

Runs of 60 s showed no GET, because the first compaction starts after 85 s. From then on, 430 to 460 of
3,060 reads/s needed one. Compaction evicts its input and inserts its output at about 100 MB/s per cluster,
and the disk tier wrote at most 25 MB/s per node.

| Disk writer | Result |
| --- | --- |
| 25 MB/s, newest unwritten segment first | Up to 464 GETs/s by readers |
| 150 MB/s when behind, newest first | Fails `TestDiskKeepsEveryObjectAtTheRateOfCompaction`: the backlog never empties, so its oldest segments are recycled |
| **150 MB/s when behind, oldest first except those about to be recycled** | No GET by readers in 150 s |

## Restart after an outage

A restart 100 s after a full buffer had drained took 9 s instead of 2 s. The first guess was the removal of
the disk cache, but the normal restart also removed 1.2 GB of it. The WAL still had 2.8 GB in 436 files,
nearly all spares, and recovery scans them all. Reading one such WAL with `dd iflag=direct` takes 1.9 s, and
three nodes shared the disk. The WAL starts to remove spares after one to two minutes, one per second. [wal.md](wal.md#recovery-time) has the fix.

## Admission

With the limit set while the buffer was empty, the rate stayed within 16% of the drain rate. After an
outage it did not. The estimator starts again and needs several releases, which at 15.6 MB/s come more than
10 s apart on each node. With a buffer that was 40% full, it admitted 27,000/s for 30 s too long and then
14,300/s (0.82 to 1.15 of that in each second) beside a compaction. With a full buffer, it alternated between
0 and 25,000/s for 40 s. Not fixed.

## Results of the first release

All figures are single runs on one 32-core AMD EPYC VM: `qcommit dev` with 3 nodes, default settings,
text payloads, and the fake store (30 ms per call, 1% failures) on a tmpfs. Memory was not prefaulted.

**The latencies include contention.** Tests loaded 12 of the cores throughout. Two clusters ran at once
on one virtual disk, each with 7 cores for its three nodes and 3 for the load generator and the store.
`remnant` has a p99 of 20 to 90 ms in that layout. Rows marked * had one cluster and 4 cores per node.

### Targets

The workload is `remnant` unless a row names another.

| Target | Measured | Met |
| --- | --- | --- |
| Small commits during `agent`, p99 under 10 ms | 34 ms over 30 minutes; about 10 ms in the median 10 s window | **No**, in the contended layout |
| First commits during `resume` * | 14 ms in the 30 s after a restart with 20 million sessions, beside compactions of 75 MB/s. 7.9 ms with 2,000 sessions at 200 commits/s. | **No** |
| Live tail p99 under 10 ms * | p50 2.1 ms, p99 12.2 ms over 110 s. The commits of that run had a p99 of 8.8 ms, and 3.8 to 14.9 ms per 10 s. | **No** on this shared machine; met on a quiet host |
| A cold session of 1 MB in 150 ms and 4 GETs | p50 48 ms, p99 107 ms, 1.1 GETs on average | Yes |
| At most 25 store writes/s | 4.2/s over 150 s; about 10/s in the busiest 10 s; 40/s while a full buffer drains | Yes |
| No store write while idle | No write from 90 s after the cold sessions' last commit | Yes |
| Oldest unflushed commit under 20 s | 5.1 s; 10 s at 10,000 commits/s | Yes |
| At most 3 bytes uploaded per stored byte | 2.88 for the cold sessions after compaction; 2.16 after `agent` | Yes |
| Under 1.5 GiB per node | 1,367 MiB; 1,371 MiB with a full buffer | Yes |
| No growth from 1 to 20 million sessions | 986 MiB at 1 million, 1,326 at 4 million, 1,311 at 20 million | Yes, once the caches are full |
| Serving 5 s after all nodes are killed | 2 s. With 20 million sessions and a full disk cache, the nodes start in 3.8 s. | Yes |

RSS stays near 1.3 GiB because that is the memory budget of the Go heap and of the buffers outside it:
`--memory-cache` plus 900 MiB. The live heap
with 20 million sessions was 470 MB.

### Restart of all nodes

Recovery reads every WAL segment once, and each unflushed entry once more. The time is from the start of three
killed nodes, with 4 cores each, until `qcommit list` succeeds. The data directories are on a **tmpfs**, so on
a disk, expect at least the bytes read divided by its bandwidth.

| State | Read per node (GB) | Serving after (s) | First release: read (GB), and serving after (s) |
| --- | --- | --- | --- |
| A full buffer of 4 GiB, the store down; 3 alternating runs | 5.6 to 6.6 | 3.2 to 3.7 | 26 to 36, and 15 to 21 |
| Half a minute or more after that buffer has drained; 1 run | 0.55 | 0.3 | 3.2, and 0.9 |

The first release took 9 s for the second row on the shared virtual disk. That run has not been repeated.

### 30 minutes of `agent` on 20 million stored sessions

The preload took 135 s. The run had 5.4 million commits, 1.1 million reads, no error and no violation; the
final verification read 5% of the sessions. Memory, disk and age are the highest samples of any node.
This run and `resume` predate the three fixes above.

| Minutes | Commit p99 per 10 s, median and worst (ms) | RSS (MiB) | Data directory (GiB) | Index files (GiB) | Oldest unflushed (s) | Store writes/s | GETs per read | All GETs/s | Bucket (GB) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 5 | 14, 179 | 1,373 | 5.8 | 3.4 | 5 | 2.4 | 0.010 | 16 | 10.3 |
| 5 to 10 | 10, 469 | 1,379 | 5.0 | 2.4 | 5 | 2.2 | 0.029 | 31 | 11.3 |
| 10 to 15 | 12, 78 | 1,392 | 5.4 | 1.3 | 5 | 2.2 | 0.024 | 28 | 15.2 |
| 15 to 20 | 9, 46 | 1,379 | 5.5 | 1.3 | 5 | 2.2 | 0.025 | 28 | 18.0 |
| 20 to 25 | 11, 61 | 1,380 | 5.5 | 1.3 | 5 | 2.2 | 0.022 | 26 | 20.5 |
| 25 to 30 | 8, 68 | 1,380 | 5.5 | 1.3 | 5 | 2.0 | 0.031 | 29 | 22.5 |

The disk cache is full, at 4 GiB, in the second half. The index files shrink when the preload's
deduplication records expire. This run predates the keys in the index. Cold reads of the small stored sessions after the restart had a p50 of
36 ms and a p99 of 105 ms.

### Outages and full disks

| Test | Result |
| --- | --- |
| A tmpfs of 512 MiB per node, 10,000 commits/s, the store down | `buffer_full` at 88% of the disk. Commits resume within 2 s of the store's return. |
| Another process then fills each tmpfs twice, the second time during an outage | The nodes free spare WAL segments, refuse commits for 2 s and drain. No node exits, and the bucket matches the acknowledgments. |

`qcommit export` wrote 7.5 million commits, 11.9 GiB of JSONL, in 40 s with about 5 cores: 318 MB/s.
