# Damage in the bucket

## Problem

One flipped bit stopped its partition's compaction and erasure. The merge failed at the extent and was repeated every
second. If the oldest run was marked `is_erasure_incomplete`, the policy chose only that run, so the tombstones of the
damaged sessions were never merged and deleting them did not help. Nothing reported any of it.

## What a merge does with a damaged object

Two requirements conflict. The object can hold removed bytes of other sessions, which must leave the bucket. And an
operator must be able to repair the damage later with a copy from a backup. The options were compared by reasoning; only
the last was built.

| Option | Objection |
| --- | --- |
| Leave the object alone | Unrelated sessions miss the erase deadline forever. |
| Drop the damaged extents | A restored object repairs nothing, and a temporary fault of the store becomes a loss. |
| Overwrite the object with zeros outside the damaged extents | A key would get two contents, so a late PUT could replace the restored copy. |
| Copy the damaged bytes into the new object, with a record of their origin | It needs a new data format, and the search for orphans still has to know the origins. |
| Correct one flipped bit from the CRC | For wider damage of a 64 KiB extent, 2^19 of 2^32 syndromes look correctable: a wrong answer in 1 of 8,192 cases. |
| Copy the intact extents, and let the others keep their reference | Chosen. The manifest lists the object, and the key can be deleted while it is referenced. |

The first sketch of the chosen option had three faults:

- A kept reference to an ancestor's object kept its range in `data_ranges`, and so every object of that ancestor in the
  bucket. Quarantined objects are therefore protected by key.
- Deleting at the first bad checksum would destroy intact objects behind a gateway that corrupts responses. A deletion now
  needs the damage to last, and a copy that reads back correctly. With the read-back removed,
  `TestStoreThatCorruptsEveryResponseCausesNoLoss` loses both live sessions, so the delay alone is not enough.
- Quarantined objects are marked as holding garbage, so they would fill the object limit of every erasure job. They are
  retried outside that limit.

## Missing or collected

A 404 is normal after a compaction. Reads, the scrub and the export all use one rule: the object is lost only if a manifest
that is known to be current *after* the 404 still has its run. Counting attempts is not enough: with "two failures in a
row", `TestReadThatRacesWithTwoCollectionsIsNoDataLoss` gets `data_loss` for an intact session.

## Index files

A replica could ask the others to upload a file again. But a lagging replica also asks for collected files, and another
lagging one would then return erased session IDs to the bucket. So replicas send each other pages, and only the leader
repairs the bucket.

An export has no replica to ask. Ignoring an unreadable index page would export deleted sessions, because the page may hold
their tombstones. It skips every session in the page's key range that the run's filter does not exclude.

## Scrub

An extent's checksum is seeded with its session's hash, so objects cannot be checked without the index. The scrub therefore
walks sessions, and a session ID is a position that survives compactions and splits. Storing that position in the manifest
would be a write while idle, and on disk it would be one more copy of an ID to erase. It stays in memory, and a restarted
node begins at a random session. A corrupt object is quarantined at once, so that finding survives restarts.

Three nodes of `qcommit dev` after 397,000 commits, on a 32-core machine with a load average of 35 to 45, sampled every 20 s:

| State | CPU of a node |
| --- | --- |
| Idle, 15 samples | 0.75 to 1.40% of a core |
| A pass running for half of the sample (1.7 to 2.1 MiB/s on average), 3 samples | 1.45 to 2.20% |

So a pass costs roughly 1.5% of a core. The pause of 100 passes hides that up to 24 GiB per partition. A node that leads
more than about 2 TiB scrubs half of the time or more. In this run both scrub tasks still asked the event loop for a tree
every second; they now do so only when work is due, which was not measured again.

## A lost newest manifest

With the newest manifest deleted and its predecessor present, `verify` printed "0 problems", and `export`, `backup` and `init --restore`
used the older state, in which a deleted session existed again. The options were compared by reasoning; only the last was built.

| Evidence | Objection |
| --- | --- |
| Witness records | They hold a position of a node's WAL, which says nothing about a partition's manifests. |
| A gap in the log indexes, or missing objects of the older manifest | Log indexes are not consecutive. The collector deletes old manifests in the same batch as their objects, so a surviving manifest is nearly always complete. |
| Any key after the manifest's newest one | Failed uploads and unfinished merges leave such keys for up to 6 hours, without any newer commit. |
| Delete the predecessor at each publication | The loss becomes evident, but costs the whole partition instead of one flush. |
| Keep exactly two manifests, so that a single one proves a loss | It would separate a loss from a stop during a flush. But the older one must keep its objects, which delays every erasure of an idle partition. |
| A session version above `last_version`, in any index file | Chosen. It is exact, names the sessions, and works on the buckets of earlier releases. |

Only a manifest locates an index file's tables. But all blocks of the session table precede the first filter, so a sequential scan finds
them. The first plan stopped at the first entry that is no session; a flush writes its request blocks before its last session leaf, so the scan skips them.

At first a restore only warned about such a bucket. Each partition is between the two PUTs for a part of every flush, so a refusal would have made
`--allow-missing-data` a routine flag. But the warning came after the takeover, when copying the manifest back no longer helps, and the new
cluster then deleted its objects. A restore now refuses first, and `--discard-unpublished` allows this loss and no other. Two alternatives were not
built: keeping the objects under an `init/retained-*` key would stop erasure after an ordinary restore, and adopting the flush needs the
description of its run, which only the log and the manifest have.

`recover --from-bucket --allow-missing-data` refused a lost manifest, because its preliminary check did not pass the flag on. Passing it on
was not enough: the command then raced with the leader's republication, and with a slow store it restored an empty partition whose
manifest three nodes had held. It now waits until the bucket has each leader's published version.
