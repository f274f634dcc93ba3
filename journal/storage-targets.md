# Storage targets

The results and the layout of the overloaded machine are in docs/storage-performance.md. Every attempt
below is one run of `qcommit bench --workload remnant --fail-on-buffer-full`, with faults set through
`PUT /_fakestore/faults`, and `/metrics` sampled every 2 s.

## Garbage collection with a full buffer

RSS met T11 from the start, because the Go memory limit (1,348 MiB) enforces it. That hid the cost: a heap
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
