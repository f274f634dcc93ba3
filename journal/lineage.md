# Comparing the log with the bucket

## Problem

Release `73c4f65` trusted its disks. Started from snapshots, a cluster served a deleted session, issued a version
twice, and collected every newer object. `recover` accepted a deposed leader because its log was long enough. The
collector deleted old manifests after the newest had been deleted. The witness records did not help: a healthy node
wrote one only at its start and at a clean shutdown.

## What "the log contains the manifest" means

| Option | Result |
| --- | --- |
| Store the entry's term in the manifest | Needs a second rule for existing manifests. It also proves less than it seems: old disks elect leaders in the terms that the lost history used. |
| A hash chain over the edits | Replicas of the release would drop it during a rolling upgrade. |
| Compare the bytes with the manifest that the log produces at that index | Replicas of different versions produce different delete lists. |
| Compare the flushed index, the last version, and each run's term, sequence and size | Chosen. No new format. |

Both halves of a split continue the parent's log, so indexes are comparable across depths. One LIST of the published
manifest's range finds unseen splits, and also a parent that went on where this log has a split. `recover` replays the
survivor's unapplied edits first.

Reused terms also meant reused object keys, so uploads wait for the check, and sequences now start at the leader's time.

## A restart during a store outage

The nodes cannot tell current disks from snapshots, and must serve.

| Option | Why not |
| --- | --- |
| Wait for the store | A power loss during an outage would stop all commits, which is when the buffer matters most. |
| Serve only reads, or only appends | Reads are the stale part, and an append's indexes are wrong too. |
| Serve, and merge the commits into the bucket's history later | Their versions, indexes and conditions were evaluated against another state. |

Chosen: a started replica waits 3 s for its first check and then serves, but writes nothing to the bucket. If the
disks prove old, the partition stops, and its commits stay in a log that only an operator deletes and that status
names. The cost is 3 s more for a restart during an outage. Wrong answers need both old disks and a store that does
not answer for 3 s. Followers make the check at their start too, so a failover does not wait: with a hung store, it
stays within the scenario's limit of 2 s.

The check before each publication adds one LIST and one GET per flush, and an idle leader makes them once a minute.
A check only at elections would have missed a copy of the cluster that starts later.

## Continuing from the bucket

Adopting the bucket's manifest in the running group would need a jump in log index, term and version, and groups for
the unseen splits, while the controller's log is old as well. A restore already provides all that, so
`recover --from-bucket` flushes, sets the logs aside and restores. The cost is an outage of all partitions.

## A bucket behind the log

Publishing again is right for a deleted manifest. In an older copy it would supersede a complete state by one with
missing objects, and the orphan search would then delete the copy's objects. So the leader lists the referenced objects first.

A missing replacement conflicts with erasure: the replaced object is the only copy of some messages, and also holds
removed ones. It is kept for half of the erase deadline and reported, and then erased.

## Wrong guesses

- The orphan search first waited until each half had published its own confirmation before it released an
  ancestor's objects. `TestPartitionOpensAfterCollectionOfAncestorsIndexFile` showed that a half whose publications
  fail then delays the erasure without bound. The search now checks that half's objects itself.
- The collector first confirmed replacements before the readers' grace period, which left 5 s unchecked.
- With a read before each witness write, the first rule retired whichever process found a foreign record. That is
  the original, because the copy writes at its start. A copy of a running node has an outdated position of the
  original's boot, and the original knows nothing of the copy's boot, so only the former now retires.
- `flush` on an idle partition succeeded at once, also while its manifest was missing, and the export after it failed.
  It now waits for a check, for at most 3 s.
- Keeping old disks from campaigning, so that an intact third replica would repair them, was not built: the
  controller's group has no manifest to compare with. Their leader retires when the third reports a higher commit index.
