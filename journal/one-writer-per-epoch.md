# A success never stands for other content

## Problem

`duplicate` meant only that a number had been used. Two writer objects with one epoch, an interrupted Python writer and a worker with an outdated sequence all lost appends that way, without an error.

## An epoch for each writer object

| Option | Result |
| --- | --- |
| Treat a `duplicate` of a first attempt as a failure | Rejected. A gateway or a proxy retries by itself, so a healthy writer would fail. One lost response would hide the loss again. |
| Continue after the sequence that `stat` reports | Rejected. The first run may still be writing. |
| Let the node mark a repeated acquisition | Rejected. Older nodes do not, and a gateway's retry looks the same. |
| Acquire again, without a condition | Rejected, although every rerun would get a working writer. A late rerun would fence its successor or recreate a deleted session, and would skip the request's own conditions. |
| Acquire again, on the condition of the first epoch | Chosen. It needs nothing new from a node. |

## Comparing content

| Option | Result |
| --- | --- |
| A deduplication record for each sequence | Rejected. That is the cost and the time limit of a commit ID, which sequences exist to avoid. |
| Search the memtable for the sequence's record | Rejected. A flush can take it at any moment, so a retry would succeed only sometimes. |
| Fingerprints of the last 4, for everyone | Rejected. It adds 16 bytes to a record of 28, and a writer with more commits in flight would fail in a failover. |
| Fingerprints of the last 8, except for writer objects | Chosen. The first decision seemed to make them needless there, but [a gateway of 0.5.0 needs the last 4](bug-old-gateway-fails-new-writer.md). |

The fingerprints follow the sequence inside the writer's extension. A tag of their own was the first idea, but release 0.5.0 keeps an unknown tag while it advances the sequence, which would have
shifted them. It drops the end of a value that it knows. So no new format version is needed, and their absence shows that 0.5.0 has written last. Such a sequence is not compared, because its
writer would otherwise fail in a rolling upgrade.

An earlier sequence gets `outcome_unknown`. Every other error would claim that the content was not stored.

Over HTTP, release 0.5.0 refuses a protobuf field that it does not know. The TypeScript writer has only one commit in flight there, so it omits `owns_epoch`.
