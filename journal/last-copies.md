# No node deletes the last copy of a commit

## Problem

Testers showed five ways in which a node deleted the only copy of acknowledged commits. Each deletion rested on an inference about why
the node had left: the name of a directory, a value in its position record, a list of lost nodes, or the index of a membership. None
looked at the log.

## Decision

Two functions delete a log: `Group.tryRemove` for a replica, and `Node.removeOrKeepLog` for a retired WAL. Both ask `ContinuesLog`
whether the newest membership continues that log. If it does not, and the log has a write that it has not seen published, the node keeps it.

| The membership is of | The log survives if |
| --- | --- |
| The same history | No known entry contradicts its committed ones, and no `recover` of a waiting group has continued from an older log. Raft has then carried them to the new voters. |
| Another history | The survivor of the recovery that ended the log's history had a log at least as new |
| Another cluster | Never |

A history is the high 32 bits of the term: a recovery starts at its generation times 2^32. The membership records where each survivor's log ended.

## Options

| Question | Options | Choice and reason |
| --- | --- | --- |
| What permits a deletion? | Only a publication; also a proof that the cluster has the entries | The second. Under load every removed replica has unflushed entries, and in a store outage it would keep them for the whole outage, against its buffer and the erase deadline. |
| What identifies a history? | A field of the membership; the term | The term. Releases 0.4.0 and 0.5.0 drop a new field at the next membership change, but carry terms, so no cluster format is needed. Raft also ignores the leaders of the earlier history, whose terms could otherwise be higher. |
| What is kept? | The one replica; the whole WAL | The whole WAL, for which `extract`, status and the erasure reports exist. The node rejoins under a new ID. |
| When is a retired log judged? | At the retirement; before the deletion | Before the deletion. A damaged log does not open, and the recovery that drops its commits usually follows the retirement. |

The first plan kept every replica of an earlier history. That would have retired the healthy learners and lagging voters that `recover`
compares with the survivor, and with them the quorums of other groups. The survivor's log end tells them apart.

The first version also trusted every log of the same history. If all disks are rolled back and serve, they overwrite entries without a
recovery. Checkpoints therefore record the starts of the last 16 terms, which the replica that replaces a retired one compares with that log.

## Limits

- That comparison needs a replica of the group on the same node, and covers only the entries that the log knows to be committed.
  It is omitted for a log with lost records: their terms are unknown, and seed 70480 of `TestRandomFaults` kept such a log without cause.
- A log whose control file or newest image is destroyed is deleted, because `extract` reads nothing from it.
- A recovery on a node of release 0.5.0 or earlier starts no history, so only its list of lost nodes protects their logs.
- The model has deleted replicas, but no recovery, sole voter or copy beside its original. Scenarios of the simulation cover those, and its
  random faults do not.
