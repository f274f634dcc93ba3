# The history window

## Problem

A faulty application deleted or overwrote 10,000 sessions. Twenty minutes later only the last backup could help, and 20,000 of 50,000 messages were gone.
The bucket had held every one of them: flushed objects are immutable, and the collection deleted the replaced ones after about a minute.

Keeping them for 6 hours means about 2,000 manifests and 5,000 unreferenced objects per busy partition. Four things must not suffer: the listing of `manifests/` that
precedes each publication, the size of a manifest, the search for orphans, and the erase deadline.

## Where the earlier states live

| Option | Result |
| --- | --- |
| Leave old manifests under `manifests/` | Rejected on paper. Each reader lists that prefix, which would have 1.3 million keys at 600 partitions. |
| Leave the keys on the delete list | Rejected on paper. Each manifest would grow from about 10 KB to over 300 KB. |
| A second PUT per flush under another prefix | Rejected on paper. It adds a third to the store writes. |
| **One record per collection, with the old manifests and the delete list** | Chosen. The leader has the manifests in memory, and they compress well, because consecutive ones are nearly equal. |

The key of a record has its times, so an expiry and a search for a time need only a listing. No manifest refers to a record, so the log format is unchanged.

`go test ./internal/storage/compaction -run '^$' -bench HistoryWindow -benchtime 1x` runs one partition for 7 hours of virtual time:

| Window | Live | Stored | Records | Store calls per flush |
| --- | --- | --- | --- | --- |
| 0 | 1,293 MB | 1,303 MB | None | 7.44 |
| 6 h | 1,293 MB | 3,385 MB | 157, with 0.32 MB | 7.60 |

The extra 2,082 MB are 1.88 times what was flushed within the window, because compaction copies each byte about twice. They do not grow with the cluster's age.

## Orphans

A kept object looks like an orphan. Reading all records for each search would grow with the window. Letting the search find them again, and delay them once more, fails
at its limit of 4,096 keys: kept keys would displace the real orphans forever.

The search therefore reads only the *oldest* kept manifest. A later manifest has only that one's objects, and objects after its fence. Each collection now advances the fence,
so an orphan is decided one window after its upload, and is then deleted at once. The same fence keeps `verify`, `export` and restores from reading every kept index file in their
search for lost manifests; they had assumed that replaced files are gone.

A restore of an earlier state uses objects that later records list for deletion. Records of an earlier generation are therefore never executed, and the search finds their keys.

## The erase deadline

The window runs in the collection stage, beside the disk stage, so the four stages keep their lengths. A record expires early when its oldest removal is five eighths of the
deadline old. The leader reports that removal in a field of its own: in the existing one it would have started another disk stage, and a split's parent would have inherited it.

Splits were the hard part. A scenario splits the leftmost partition every 1 to 3 s, under load and with 60 ms per store call:

| Version | Seeds that miss a deadline of 10 s | Of 20 s | Of 40 s |
| --- | --- | --- | --- |
| No history | 0 of 16 | 0 of 16 | |
| A parent's index files and unencrypted objects stay only as long as the parent's own records | 9 of 16 | 5 of 16 | |
| The parent's orphans are also decided by its oldest manifest | 11 of 16 | 3 of 16 | 1 of 24 |

The first version kept them until a window after the *descendants* had replaced them, and failed the existing scenarios at their first seed. A removal in one half says nothing to the other half, so only a bound
that starts at the split can work. The remaining misses that were traced come from store latency: a search takes 1 to 4 s there, each split cancels it, and the history adds calls and a second search.
The window is therefore 0 below a deadline of a minute. At a minute, a split every 2 to 6 s misses it in none of 12 seeds, with or without the history.
A split every 1 to 3 s for that whole minute misses it in 24 of 24 seeds with the history, and in 11 of 12 without. No search finishes then, which is the documented limit of short leaderships.

## Which state

A manifest has the time of its last change, from `Head.UpdateTime`, so imported commits count at the time of their import. The state at a time is the newest manifest without a later change.
That alone would undo a delete from a few seconds *before* the chosen time. An export therefore adds the next flush, and hides its later entries.
`init --restore` does not: the flush's deduplication records cannot be divided, and a cluster must start from a prefix of its log.

A restored manifest gets the time of the restore. Otherwise it would hide the discarded states, and a restore to a wrong time could not be undone.

`--in-place` compares first, and deletes and imports only the sessions that differ. Truncating in one pass failed on paper for closed and trimmed sessions. A session that has only gained messages
stays: after 20 minutes most live sessions have, and the first design would have discarded those messages.

An import starts each TTL and the retention again, so `restore-sessions --as-of` omits the sessions that would have expired by now.

On three nodes under 2,000 commits/s, 10,000 sessions were deleted, half of them were written again, and a partition was split. A minute later `restore-sessions --in-place`
restored all 50,000 messages in 4.0 s, and their export was equal to the earlier one except for the versions.

## Wrong guesses

- One record held the old manifests of several generations. The model test found a restore whose manifests lay between them, and the search returned a wrong state.
- The search advanced the fence whenever a key followed it, so each idle partition published once more.

## Collection of records in release 0.5.0

A collection stores the old manifests and the delete list in one history record. When that is older than the window, by up to a sixteenth,
the leader deletes the listed objects and then the record. The search for orphans reads only the oldest kept manifest, and decides a key once that has
a later fence. No call and no memory is needed per kept manifest, except one LIST per 1,000 records.

- A record expires early, with all older ones, when its oldest removal has used five eighths of the erase deadline.
- The last record of a split's parent, or of an earlier generation, stays for another sixteenth of the deadline. It keeps the index files and unencrypted objects that the successors have inherited.
- An idle partition keeps one *base record* with its current manifest, so that a replica of the bucket always has a complete one.
