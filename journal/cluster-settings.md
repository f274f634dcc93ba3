# Cluster settings

## Problem

One node that restarted with `--retention 5s` deleted the sessions of the partitions that it led, a third of all, with
no log line. `--dedup-window` and `--erase-deadline` weakened promises in the same way.

## Where the values live

| Option | Result |
| --- | --- |
| Refuse to start a node whose flags differ | Not built. A change then needs a full stop, and a typo in a rollout costs a replica. |
| An entry in each partition's log | Not built. It orders a change against the deletes exactly, but needs a new entry version, and a change is not atomic over 1,000 partitions. |
| A field of `MapUpdate` | Not built. The previous release rebuilds that message for checkpoints and replies, and would drop the field during an upgrade. |
| A field of the controller's `GroupRecord` | Chosen. Records are cloned with their unknown fields. |

The map file is a cache that is written at most every 5 s, so each node also keeps the revision in its WAL. The bucket
has one object per revision, because a late PUT to a single key could bring back a shorter retention.

## Wrong guesses

- **Distributing the value is enough.** A node that is cut off from the controller still leads partitions, and keeps
  deleting after the operator has lengthened the retention. Each batch now needs a confirmation behind a Raft barrier,
  cached for 1 s per node. The cost: expiration pauses without a controller.
- **The controller's answer is always the newest.** After `recover` from an outdated replica, it confirmed a replaced
  retention until it had read the bucket. It now reads the bucket first.
- **One adoption path, in the leader, serves new and upgraded clusters.** It worked, but `init` returned before the
  settings existed, and could not refuse another cluster's `settings/`. `init` now puts them into the bootstrap plan.

## First revision

Requiring equal flags would block an upgrade on one typo. Always taking the safest value lets one node without the flag
switch the retention off. A majority per setting ignores one node in both directions; the safest value breaks ties.

## Applying a change

Compaction has timers of up to 6 h that derive from the erase deadline. Reading the value at each use would have left
them running, so a change restarts the maintainers, as an election does. The random simulation has this as a fault.
