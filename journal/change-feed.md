# The change feed

## Problem

Indexes and warehouses had to repeat a whole export, or keep Kafka beside qcommit. The bucket is no log: merges reorder commits
by session, and erasure removes messages, tombstones and session IDs. A feed must give a consumer the truth anyway.

## Position

A list of consumed runs does not survive a merge. Versions do, and both halves of a split continue their parent's counter, so the
cursor is one version per hash range. Each run now records the version interval that it covers completely. With that, a poll opens
no older run: 2.4 KB and 10 calls for three flushes, in a bucket of 0.5 MB and in one of 50 MB. The index of the latter is 1.6 MB.

The interval is in the run and not in the manifest, because an older node drops manifest fields that it does not know, and a
missing "dropped tombstones up to here" would read as "none". A missing interval reads as a gap, which only costs time.

Extents have no versions. Adding them would enlarge every index, so the feed searches the extents of a merged run from the
session's end. A consumer that keeps up never searches.

## Dropped tombstones

The first guess was that only a consumer that lags by hours misses a tombstone, and that an error would do. But any merge with
the oldest run drops them, which a small idle partition does after 25 s, and an erasure includes the newest removal. These
options were compared on paper, and only the last was built:

| Option | Drawback |
| --- | --- |
| An error, and a new export | A nightly consumer would get it every night |
| Keep tombstones for consumers | Breaks the erase deadline for session IDs |
| Keep their hashes | Every consumer must index its data by our hash, and the lag is still bounded |
| Send all live IDs, and let the consumer delete the rest | The output follows the stored data, and every consumer implements the comparison |
| Keep the delivered IDs beside the cursor, and compare in the feed | A second file: 4 to 8 MiB for 54,099 sessions |

An ID is stored before its first commit is written. Otherwise a run could deliver a session and crash, and after the session's
erasure nothing would show that the consumer has it.

## What failed

- bbolt gets SIGBUS when it opens a truncated file for writing. The feed now compares the size in a read-only transaction first.
- The model test found versions twice in one run: after it finished an interrupted scan, it scanned all sessions again instead of
  those that the interrupted scan had passed.
- parquet-go 0.34 requires a newer compression library than the commit path was measured with, so this uses 0.33.

## Checks besides the tests

A temporary hook in the cluster simulation ran two consumers, one at every export and one at every seventh. In 200 seeds of
random faults, all 9,816 comparisons with a plain export were equal.

A follower of three local nodes at 10,000 commits/s for 28 s, and one commit of 16 MB, peaked at 137 MiB. A first run over the
resulting 462 MiB of lines peaked at 476 MiB, or 632 MiB for Parquet, whose files had 148 MiB. `--retention` then gave one delete for
each of the 54,098 sessions. Each figure is one run.

## Not done

A consumer that an erasure overtakes reads the whole index of the merged run. A highest version in each interior block of the
session table would avoid that for changed sessions, but not for dropped tombstones.

## The cursor files and batches

A *batch* ends with each poll that found changes, or with the session that fills 256 MiB. The batch is synced, and only then is
the cursor file replaced, atomically. An interrupted first run therefore continues too.

The cursor is two files, both of format version 1. `FILE` is JSON with a checksum, and has a version for each hash range.
`FILE.sessions` is a bbolt database with the ID of each session that the consumer has, from
which the feed derives the deletes of erased sessions.

| `--last-batch` | Result |
| --- | --- |
| Above the cursor's last batch | The feed refuses to start, because the cursor is older than the destination |
| Below it, and that batch is not in `--output-dir` | It refuses to start, because the number is outdated or the destination has lost batches |
| A batch that was being written to standard output at a kill, a power loss or the snapshot of the cursor | The same as without the flag. After an erasure, the feed must start again. `--output-dir` avoids that after a crash. |
| Omitted | It first adds the sessions that have changed since the cursor to `FILE.sessions`, which needs the intact index of every partition. It fails if an erasure or a resync has overtaken the cursor, which can also hold for an interrupted first run. A rolled-back cursor repeats batch numbers. |

## Cost

A poll makes two LISTs, one GET, and one GET per partition. It then reads the index of each run that
has a change after the cursor, and the new commits. These are store calls and bytes for 12 new commits in three flushes of one
partition (`go test ./internal/transfer/exporter -run FeedCost -v`):

| The changes are | 300 sessions, 0.5 MB | 30,000 sessions, 50 MB |
| --- | --- | --- |
| Absent | 4, 185 B | 4, 195 B |
| In their flushes | 10, 2.4 KB | 10, 2.4 KB |
| Merged with other recent flushes | 6, 3.2 KB | 6, 3.3 KB |
| Merged with all data by an erasure | 11, 83 KB | 19, 2.2 MB |
| The same, with a dropped tombstone | 10, 23 KB | 20, 2.1 MB |

The last two rows grow with the stored sessions: a consumer that an erasure overtakes reads the partition's
index once, and a few extents of each changed session. By default that is at most four times a day.
