# Replays after the deduplication window

## Problem

With the caller's own `commit_id`, a commit that was replayed 5 minutes after a delete restored the messages, and a
replayed delete removed newer ones. Two more cases have the same cause: a delete that found no session, and a
`truncate_from: 0` on a new session. Both remove nothing at first, and everything when replayed.

## Options

| Option | Result |
| --- | --- |
| A tombstone that refuses such IDs for 30 days | Also refuses the first commit of a new conversation under the same session ID |
| Copy the deduplication records at the delete | Most have expired by then |
| Remember every such ID for 30 days after its commit | Protects nothing that a retention of 30 days deletes |
| Store a digest with each commit in the data object, and fetch them after the delete | No local cost for live sessions, but a commit to the deleted ID waits for the store. Not built. |
| Digests in the session entry | Every head lookup copies them, the release cannot decode the entry, and its key is the ID that erasure must remove. Not built. |
| **Two tables per run, keyed by session hash** | Chosen |

To tell a replay from a new commit right after the delete and without the store, the node needs something about every
earlier commit before the delete. So live sessions pay too: 12 bytes per commit with the caller's own ID, 14 in recent
runs. At 30,000 such commits per second that is 31 GB a day (computed). Generated IDs cost nothing.

The tables are optional sections of a run, so splits, restores and collection carry them without new code. A run's
removals are one range of surviving message indexes per session; ranges compose by intersection, so any consecutive runs
can be merged.

## The answer to a replay

Returning the first result would acknowledge a commit that is not stored, if the caller meant a new conversation that
starts with the same ID and text. For a delete it would report an erasure that did not happen. So a replay gets
`commit_id_reused`. The digest includes the content, so `turn-1` with other messages is a new commit.

## Cost on the commit path

`go test ./internal/tree -run '^$' -bench RequestLookup`, 30 runs that all have the session, on a shared AMD EPYC:

| Lookup | Time, three runs |
| --- | --- |
| Search of every run's request table | 24, 29, 32 µs |
| With the digests in the filter | 3.1, 3.2, 3.3 µs |
| Append to a session without removals: only the removal filters | 1.1, 1.3, 1.4 µs |

The first version had only session hashes in the filter, which exclude no run for an active session. A first
measurement of 95 µs was mostly misses of the test's 256 KiB page cache. Large runs still omit the digests, because
random probes of their filters would miss the real cache in the same way.

## For a smaller local index

Appends never read the request table of a session without removals. Those tables could stay in the bucket if the first
removal fetched the session's part before it is applied.

## Every request consults the tables

Up to release 0.4.0, a plain append to a session without removals skipped the request tables, to save 2 µs (1.3 against 3.2 µs above). Its late retry
was therefore stored twice, although the runs had its digest. The shortcut is deleted, with its four conditions, and the section above no longer applies.
Generated IDs never reach the tables. A commit with the caller's own ID can now need one page of each large run that has the session, because those have no
digest filter. `TestLateRetryOfAppendIsNotStoredAgain` failed before.
