# A leader without store access kept its partitions

- **Found by:** the tester who reviewed the source.
- **Symptom:** One node lost its route to the store. Its partitions never flushed, and finally refused commits.
- **Cause:** Only a stalled sync or an unready replica ended a leadership.
- **Fix:** One rule for all faults that leave replication intact. Each frame has the sender's impairments: files and store. A
  leader hands over to a voter with a proper subset of its own, and never for balance to one with any other. While a node or a peer has a
  sign of store failure, it writes and reads a probe object, so an idle follower knows its own access.
- **Cost:** The handover takes about 20 s for the store and 2 s for the disk. While flushes are late, each node makes up to one more PUT and
  GET per second. Nodes of older releases get no such handover.
- **Test:** `TestLeaderWithoutStoreHandsOver`.

Rejected: making such a replica unready. In a store outage all would be, and none would serve.

A full WAL was an impairment at first. With all disks nearly full that state alternates between nodes, and the elections used up the
reserve: 14 of 24 seeds of `TestFullDisksDrainAfterANodeLoss` never drained. A disk that stays full refuses index files.
