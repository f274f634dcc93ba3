# One cluster per store

## Problem

Three faults of `73c4f65` came from one assumption, that the operator stops the old cluster and finishes the restore:

- A cluster beside a restore kept acknowledging commits, also after it had read the new marker.
- A restore published its manifests before its marker. After an interruption they outranked every later manifest.
- A restore from a copy of a live bucket succeeded although objects were missing.

The constraints: no commit waits for the store, an outage stops no commit, an idle cluster writes nothing, there is no
conditional PUT, and a PUT can take effect late. Under the second, a cluster that is cut off from everything cannot be
told from a destroyed one. So a restore needs evidence that the old nodes are stopped, or must refuse.

## Options

| Option | Result |
| --- | --- |
| A lease in the bucket, without which a cluster stops | The only complete fence. Rejected: an outage longer than the lease stops commits. |
| Always fence, without asking | Rejected: one mistaken `init --restore` stops production and strands its unflushed commits. |
| A fence message that old nodes obey | Rejected: a restore from a copy of the bucket finds the same addresses, and would stop production. The message now makes the node read its own store, which decides. |
| A fence object, and the marker as a later step | Rejected: an interruption between them leaves a third state, in which neither cluster owns the store. The marker is now both. |
| Refuse unless every old node confirms | Rejected: stopped nodes cannot, so every restore would need `--force`, which then protects nobody. A refused connection counts as stopped, and the request in the bucket covers a firewall that rejects. |
| The clock as the generation of a new cluster, so that keys never collide in an emptied bucket | Rejected: no promise depends on a clock. A node starts no PUT later than 2 s after a read of the marker, and `init` waits 4 s. |
| The marker alone decides the owner | Rejected: the late PUT of an abandoned attempt fences the cluster that runs (planted bug `trust-late-marker`). Claims and plans are never deleted, and also make the repair of a deleted marker safe. |
| Fall back to an older manifest if objects are missing | Rejected: it undoes deletes. |
| Extraction from a running fenced node | Rejected: a node that exits cannot acknowledge by mistake, and the offline command also reads retired WALs. |

These were decided by reasoning; only the chosen design was built.

## Costs

`qcommit dev` with 3 nodes and the fake store, one run each, from `qcommit_store_calls_total`. The current binary also had
the scrub and the cluster settings.

| | `73c4f65` | Now |
| --- | --- | --- |
| GETs in 20 idle seconds | 0 | 18 |
| PUTs in 20 idle seconds | 0 | 0 |
| GETs during 8 flushes, 2.5 s apart | 18 | 72 |

The idle rate does not grow with the cluster, because only the controller leader polls. A flush adds at most two GETs. `init` takes
4 s longer, except on the store that `qcommit dev` has just created. With `--force` beside a running cluster, the three old nodes exited within
about 4 ms of each other, 4.5 s before the first new node joined.

## Wrong guesses

- The lease covered only objects and manifests. In the simulation, a fenced controller leader was succeeded by a node that
  had not been fenced yet, which wrote `settings/` into the emptied bucket of the next cluster. It now covers every shared key.
- One check for a refused connection seemed enough. A fenced node under a supervisor restarts every second and answers no
  probe while it starts, so it looked silent, and a repeated restore refused. The survey now samples for 2 s.
- The scenario for abandoned manifests missed its planted bug. Its export had the same timestamp as the end of the flush, so
  the history checker treated them as concurrent.

## Left open

- A bucket copy that lacks an index file cannot be restored in part.
- The check of a restore keeps the keys of 16 partitions in memory, and lists a split parent's objects once per descendant.
  It has not been measured on a large bucket.

## A successor on a copy

A copy of a bucket has the original's claim, so a forced restore sent notices to the original's nodes. They read their
store to refute a notice, and exited if it was down. No content can tell the two cases apart, because the node cannot read
any. Modification times do not either, because a copy can keep them. A notice now has the sender's endpoint, bucket and
prefix, and binds only a node with the same. The price is that a node which reaches the same bucket under another URL is
fenced only once it can read it. Its commits can then be extracted, whereas a wrongly fenced cluster is an outage.

The successor's ID moved to a new field, so that a node of `51fb73e` only reads its store after a notice.
