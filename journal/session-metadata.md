# Session metadata and lists by recency

## Problem

A chat sidebar needs each conversation's title, newest first. Users had to keep those in a second database, which no commit
changes atomically. None of the rejected options below was built.

## Where the value lives

| Option | Result |
| --- | --- |
| In the data objects, as a special message | It would be encrypted like messages, but a page of 50 sessions takes 50 GETs, and fails in a store outage |
| In the index entry that set it, inherited by newer ones | Smallest, but lookups, purges, salvage and repair would each need a second search through the runs |
| **In every head** | Merges, splits, backups and restores copy it unchanged. Each replica stores it, hence the limit of 1,024 bytes. |

Encrypting it in the index would gain nothing: segment keys exist so that an erasure rewrites only the index, and the value is already there.

A flush builds heads from one memtable. Repeating the value in every log record would enlarge plain commits, and looking it up during
the flush would make parallel uploads depend on each other. The leader repeats it in a session's first record of each memtable.
The memtable's reference to the value fits into the padding of its record, which still has no pointer.

The value must be JSON. With opaque bytes, one session could make the HTTP page of all others unreadable.

## Upgrades

`SupportsEntryVersion`, which enables fragments, is false after a restart until every member has sent a frame. Fragments have a fallback, but
metadata would be refused while a node is down. The stored bucket format version of the cluster map enables it instead.

An old node or gateway drops an unknown field and acknowledges the commit. An echo in the response would reveal that only after the messages
are stored, and a flag in the handshake says nothing about the leader behind a gateway. The SDKs use new operation fields, which old nodes refuse.

## Order by recency

An index by time would change at every commit, and cannot serve an arbitrary prefix. A page scans its prefix, up to 100,000 sessions.

Three nodes of `qcommit dev` with `GOMAXPROCS=4`, on 32 cores with a load average of 60 to 150, so the times are rough. Sessions were flushed and had
100 bytes of metadata. Each cell is the median of 51 sequential pages of 50, in ms.

| Sessions in the prefix | 50 | 1,000 | 10,000 | 100,000 | 200,000 |
| --- | --- | --- | --- | --- | --- |
| By ID | 2.8 | 2.7 | 3.1 | 4.4 | 3.5 |
| By recency | 4.0 | 9.7 | 16 | 73 | Refused in 34 |

## Commits without metadata

The same cluster took 300,000 commits of 150 bytes to 10,000 sessions, in three alternating runs. Figures are per commit, summed over the nodes.

| Measure | Before | After |
| --- | --- | --- |
| WAL bytes | 643, 641, 627 | 642, 635, 629 |
| Allocations | 6.2, 6.1, 8.1 | 6.2, 6.6, 7.0 |
| Allocated bytes | 2,396, 2,426, 2,486 | 2,279, 2,307, 2,460 |
| Allocations in `BenchmarkCommitAsync`; per 100 in `BenchmarkStreamCommit` | 11; 1,042 | 11; 1,042 |

Both builds had the new protobuf fields, which add 24 bytes each to the structs of `CommitRequest` and `Request`.
