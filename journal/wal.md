# The write-ahead log

## Problem

Every commit waits for two syncs on different nodes. The log must keep a sync near the device's own
latency at up to 400 MB/s, with all groups of a node in one stream. It must also tell a torn write from
corruption, erase deleted data, survive a full disk, and be small on 1,000 idle nodes.

## Method

    TMPDIR=<directory on the disk> taskset -c 12-15 go test ./internal/wal -run xxx -bench . -benchtime 1x

`BenchmarkOpenLoop` appends random bytes every 100 us and measures from the scheduled time to the
reported sync, so a figure includes the wait for the previous batch. Segments are released after 1 s.
"Growth" is the first third of a run, in which the pool grows from nothing; "steady" is the last half.
Runs last 4 or 6 s. Each variant was a one-line change to a constant or an open flag.

The machine is a 32-core AMD EPYC VM with ext4 on a virtio disk. Compilers and tests ran on its other
cores, and a bare write and sync of 16 KiB took 0.36 ms, where an earlier quiet measurement of 64 KiB
gave 0.17 ms. Differences under about 30% are noise, and p99 is noisier than that. Times are in ms.

## Overlapping syncs

With 2 ms added to each sync, at 46 MB/s, steady phase, three alternating runs:

| Policy | p50 | p99 |
| --- | --- | --- |
| One batch in flight | 4.70, 4.68, 4.86 | 11.5, 6.6, 11.0 |
| Four in flight, started as soon as there are records | 4.03, 3.88, 3.89 | 7.0, 6.1, 6.2 |
| Two in flight, evenly spaced | 3.61, 3.42, 3.44 | 5.8, 4.7, 4.8 |
| **Four in flight, evenly spaced** | 3.16, 3.05, 2.95 | 6.3, 5.2, 3.6 |

Without spacing, the four batches start within 400 us and the next records wait for almost a whole
sync. Spacing them by a quarter of the smoothed latency gains more than the overlap itself. No timer is
needed: the condition is checked at each submission and completion. The added delay is a sleep, so it
overlaps perfectly; a device that serializes flushes would gain less.

Without the added delay, steady phase, three alternating runs:

| Policy | p50 at 46 MB/s | Cores | p50 at 400 MB/s | p99 at 400 MB/s |
| --- | --- | --- | --- | --- |
| One batch in flight | 0.41, 0.47, 0.39 | 0.62 to 0.65 | 0.78, 0.69, 0.61 | 3.0, 1.8, 8.9 |
| Spaced by latency / 4 | 0.43, 0.41, 0.41 | 0.91 to 0.95 | 0.53, 0.65, 0.57 | 2.8, 6.6, 1.3 |
| **Spaced by latency / 4 and at least 400 us** | 0.42, 0.54, 0.52 | 0.61 to 0.66 | 0.74, 0.49, 0.69 | 1.5, 1.2, 1.3 |

The core counts include the load generator. Overlapping fast syncs costs 0.3 cores for at most 0.1 ms,
so a batch overlaps only one that is older than 400 us. The starting design had exactly one sync loop,
because concurrent syncs were expected to be slower. That holds for a fast disk only.

The delay itself blocks the thread in `select` (`sched.SleepPrecisely`), because the timers of an idle
Go process can fire 1 ms late.

## Direct or buffered

At 400 MB/s, three runs each:

| Variant | Growth p99 | Steady p50 | Steady p99 |
| --- | --- | --- | --- |
| **`O_DIRECT` + `fdatasync`** | 1.5, 5.9, 6.9 | 0.63, 1.00, 1.01 | 1.5, 14.3, 6.4 |
| `O_DIRECT` + `O_DSYNC` | 6.7, 9.8, 8.3 | 0.82, 0.82, 0.66 | 1.9, 3.4, 5.1 |
| Buffered + `fdatasync` | 28, 24, 31 | 0.76, 0.87, 0.83 | 57, 4.0, 4.0 |
| Direct, no segments written in advance | 2.9, 3.8, 5.5 | 0.86, 0.76, 0.71 | 5.1, 7.8, 1.5 |

- The medians cannot be told apart. We expected direct I/O to win at p50, and it did not.
- Buffered I/O loses in the tail. The likely cause is that the zeros of a new segment reach the device
  all at once, at its sync; syncing each step was not tried. Direct I/O also keeps gigabytes of log out
  of the page cache.
- `O_DSYNC` saves a system call but no measurable time. This disk has no FUA, so the flush remains.
- Writing segments in advance gains nothing at 400 MB/s, where it cannot keep up. At 46 MB/s it lowered
  the growth p50 from 0.94 to 0.59 (one run each). Recycling is what matters in the steady state.

Replay of 1 GiB in 652,000 records took 0.86 s and 0.78 s with four scanning tasks. It keeps about 100
bytes per record in memory, and no data.

## Format decisions

| Choice | Alternative | Reason |
| --- | --- | --- |
| Segment numbers are only in the records. | Rename a file, or write a file header, at each reuse. | Changing segments costs no extra write or directory sync, and no header is a single point of failure. |
| Each batch starts a new block. | Rewrite the last partial block. | A torn rewrite destroys synced records, and overlapping writes would conflict. The cost is 2 KiB per sync on average. |
| A synced sequence in each record | A synced offset | It is the same evidence, and it is valid across segments. |
| The control file repeats it. | Records only | Nothing follows the last batch, so damage to it or loss of the newest file would look like a torn tail forever. |
| A salted 64-bit header checksum | CRC-32C | Recovery scans through client data. One 16 MiB commit holds 4,096 block boundaries. |
| A restart continues in the last segment, with a new epoch. | Start a new segment. | A crash loop on a full disk would use up the reserve. |
| One image of all state before a release | Carry each metadata record forward by itself. | Segments can be released in any order, and damage before the image matters only if a needed entry is lost. |
| Reads verify and retry. | Reference counts on segments | A slow reader cannot delay reuse. |

## What the tests found

- A steady load still created a file after five flush cycles, because the pool sat exactly at its
  target. Spares are now replenished from half of the target.
- Reporting all free space as writable would let the log fill the disk. A flush must write an index file
  before it can release a segment, so the log now leaves headroom. This came from review. Its test then
  showed that the part of a reserved segment beyond the reserve's size counted as writable, though no
  batch could use it.
- Nine bugs were planted. The tests caught five: no sync, no sync at recovery, no directory sync,
  non-atomic appends, and completion out of order. Four survived, because each needs a crash within a few
  milliseconds of a rare state: three variants of releasing a segment too early, and combining the
  appends of two epochs. `TestReleaseWaitsForDurability` and `TestAppendsOfTwoEpochsAreNotCombined` now
  catch them.

`go test ./internal/logstore -run 'Crashes|BitFlip' -seeds 1500` passes. Full disks were tested on the
simulated disk only.

## Recovery time

Problem: a restart took 9 s after a full buffer had drained, because recovery scanned 2.8 GB of spares. With
the buffer still full, it was much worse than anyone had measured. Three nodes of 4 cores on a tmpfs, 3.2 GB
of WAL each, three alternating runs on a loaded machine:

| Version | Read per node (GB) | Serving after (s) |
| --- | --- | --- |
| First release | 26 to 36 | 14.8, 21.0, 19.5 |
| No campaign before the replay has ended | 9.5 to 11.5 | 8.2, 7.6, 7.2 |
| And one read-ahead for all groups | 5.6 to 6.6 | 3.4, 3.2, 3.7 |

The guess was that the scan dominates. It took 0.8 s. The profile showed raft's `hasUnappliedConfChanges`,
which reads every unapplied entry for each campaign. Next, each group read the whole interleaved log for its
own entries, on the event loop. What remains is 2.4 s of building memtables on the loop, and two reads of the
log. A single read would need an index of each segment, which is a new format.

| Option for the spares | Verdict |
| --- | --- |
| A marker in the first block, or a list in the control file | Rejected. A reuse whose first block is torn hides records with a new segment number, which a later scan could find and take for current ones. |
| Deleting them at once | Rejected. Discards delay syncs, and the next burst needs the files again. |
| Renaming every spare above 512 MiB | Renamed files in each flush cycle; `TestSteadyLoadReusesFilesAndIdlePoolShrinks` caught it. |
| Renaming those that were not needed for 12 s | Chosen. The scan fell from 3.2 to 0.55 GB. |
