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
