# Index lookups on the event loop

## Problem

A write needs its session's head, and with a caller's own `commit_id` also a search for a retry and for a replay. The event loop makes these lookups, and each
tested one Bloom filter per table through the page cache: a lock, a map, a copy and several cache misses. With callers' own IDs, a cluster reached 40% of its best rate,
and `FindDedup` took 41% of the CPU. With new sessions it fell to 42% after 30 million. The target is 80% for both.

A busy partition flushes every 2.5 s, so its window of 5 minutes has about 110 deduplication sections. It has up to 36 runs.

## Roofline

A commit of 40 bytes takes 4.2 us of its node's event loop, so 80% leaves about 1 us. A filter probe is one random access to tens of megabytes. In this VM that takes 30 ns in a loop of
nothing else, and 50 to 120 ns beside other work. The budget is therefore 10 to 20 probes, however they are made.

## Steps

The lookup of a new commit ID in 110 sections of 138,000 (`BenchmarkNewCommitID`), on a busy machine:

| Step | us |
| --- | --: |
| Through the page cache, with filters of 32 bits per key | 16.2 |
| Whole filters in memory, without a lock | 10.7 |
| And a loop that first loads every block | 5.3 |
| **One filter for each 12 sections, built from their keys in the background** | **1.1 to 1.8** |
| That, and the loop that first loads every block | 1.8 to 2.0; removed |

Wrong guess: that the lock and the copy were the cost, and that the processor would overlap the misses of resident filters. Only fewer probes helped much.

| Other change | Gain |
| --- | --- |
| 32 bits per key for sections with callers' own IDs, and for the sessions of recent runs | A false positive reads a leaf from the disk, on another task. Page reads per new session fell from 4.8% to 0.4%. |
| A flush's request table is skipped while its section exists, because that has the same commits | By count, 11 of about 19 probes |
| A memtable finds a caller's own ID in a hash table, instead of walking up to 64 records of the session | Not measured alone. It also replaces a Go map that the event loop could have to build all at once. |
| The page cache has 16 locks | Not measured alone. Event loops and reads no longer share one. |

Rejected on paper:

- Lookups on other tasks. The writes of a session must stay in order, and the result would have to be checked against each flush that ends meanwhile.
- Merging sections in the bucket. It adds uploads and a format, for what memory provides.
- One filter of all sessions of a partition. A new leader would have to read its whole index, and one missed key would recreate a session.

## Result

3 nodes of 4 cores with one event loop each, on tmpfs, with 8 batching clients in a closed loop and commits of 40 bytes. Each row is one run of 80 to 85 s on a shared machine, and
the rates of its 5-second intervals vary by up to a third.

| Load | Commits/s | Of the best | Lookups per commit |
| --- | --: | --: | --: |
| 60,000 sessions, the SDK's IDs | 463,000 | | 0.2 us |
| Callers' own IDs, whole run | 380,000 | 82% | |
| The same, last 30 s | 315,000 | 69% | 2.3 us |
| New sessions, first 20 s | 382,000 | | |
| The same, from 15 to 27 million | 276,000 | 72% of that | 2.0 us |

Both miss the target in the steady state, and neither run was long enough for a full window or 40 million sessions. What remains is the probes: about 8 for the sections, 8 for the
requests and 3 for the memtables, or 15 to 20 for a new session. Further event loops divide that cost.

## Memory

Filters are loaded when their probes have cost as much as a load, and dropped after a minute without one, so followers hold none. The runs above used 45 to 50 MB per node.
Filters beyond the budget pass through the page cache, as before.
