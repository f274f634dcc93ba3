# Full disks

## Problem

`benchmarks/full-disk.sh` lets another file fill a 1 GiB tmpfs under each node, and kills and restarts all nodes 15 s later.
The load is `agent` at 1,000 commits/s, built with 2% of commits of 1 to 4 MiB. One run each, on a shared machine:

| Version | Full disks | Exits | Failed restarts | Commits/s in most seconds with full disks |
| --- | --- | --- | --- | --- |
| `73c4f65` | 3 | 1 | 1 | 700 to 1,000, on two nodes |
| This design | 3 | 0 | 0 | 610 to 1,000 |
| This design | 2 | 0 | 0 | 630 to 1,000, and one second with 79 |
| This design | 1 | 0 | 0 | 620 to 1,000 |

There were two causes. A batch had to fit in one spare segment, and a spare can be 512 KiB. And followers wrote
whatever they were sent, down to the last block, which the next boot needed.

## Options

| Option | Result |
| --- | --- |
| A larger reserve | Not built. 4 MiB are in flight per partition, so no fixed size suffices. |
| Only wait on `ENOSPC` | Kept as the last resort. Only further records release segments, so such a node needs an operator. |
| Cut a batch between appends | Not built. One append can exceed a spare. |
| **Divide a batch among spares, and give each kind of writer its own threshold** | docs/wal-format.md has the thresholds. No batch waited in the runs above. |

The wrong guess was that an eighth of the reserve suffices for restarts. With the full-disk fault 15 times as frequent, 10 of
600 seeds could not restart. A boot wrote a store image with every manifest, and recycled spares counted as
segments until after that image. Recovery now releases them first, and a boot on a full disk writes one block.
The first release ignores that record, so a downgrade at that moment retires the node, which is safe.

A leader with a full disk kept its leadership and refused a part of its commits, which is why one full disk cost as much
as three. It now [hands over](bug-leader-with-full-wal-keeps-partitions.md).

## Index files and retired logs

A memory budget for refused index files was rejected, because it still needs an answer for the file beyond it. Lookups no
longer block the event loop, so they can read pages from the bucket. The cost: with a full disk and a store outage together,
a write that needs an uncached page is refused.

A retired log used to stay until its replicas were rebuilt, and the rebuild needed its space. On a full disk it now goes
once every group has two voters elsewhere that have reached their leader's last index. A file of 1 MiB holds the space in
which the new log starts.

## Elections on a full disk

Each synced vote takes a block of the reserve, and in a store outage nothing releases a segment. Enough elections therefore stop the WAL until
the disk has free space. `TestBlockedFlushSurvivesCrash` did that in about one of 20 seeds with a sixteenth of the default reserve. With the
default reserve, which it now uses, none of 120 seeds did, nor did 100 restarts of real nodes.

Parts of a backlog no longer use the reserve. Delaying batches by 20 ms, so that votes share blocks, did not help and is removed.
A bound needs votes that are overwritten in place.
