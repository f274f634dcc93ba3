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
