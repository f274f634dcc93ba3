# Exclusions instead of disk proofs

## Problem

A restarted voter B cannot know whether its disk is an older copy. If another voter A is silent, A may hold the only other copy of a commit
that B has lost. Release 0.4.0 let B continue with the third voter C if it had a *disk proof*: a position file in `/dev/shm`, or a shutdown
record in the bucket or on a peer. Runs with real processes showed three defects:

- A proof could be false. Three different sequences lost an acknowledged commit with one rolled-back disk.
- A proof was easily lost, by a slow sync at shutdown, by SIGTERM during the start, or by three restarts in one store outage.
- The common case had no proof. With one zone down, one hard reboot stopped 12 of 24 partitions until an operator came.

## Options

| Option | Result |
| --- | --- |
| Fix each case | Three small fixes (commit 7d08b066) closed three losses. They left the other false proofs and the hard reboot. |
| Always wait for the silent voter | Safe, but every restart beside a dead node needs an operator. |
| Write the position to the store before each acknowledgment | It puts the store on the commit path. Not built. |
| Keep the proofs beside exclusions | The [model](rejoin-model.md) refutes it even for true proofs. |
| An exclusion with a barrier entry, stored by requests with sequence numbers | Designed, and not built. Offers that echo the partner's ID need neither. |
| Two voters exclude the third, and each stores one record | Chosen. [guarantees.md](../docs/guarantees.md#exclusions) has the rules. |

A proof claims that B's disk is complete. An exclusion instead shows, on C's disk, that A cannot matter. In the run that showed the third
defect with three nodes, all 60 sessions now accept commits after the reboot, and none of 465 acknowledged commits is lost.

## What the rules alone do not give

The model checks safety. These decisions concern availability, and each has a scenario in `test/simulation/exclusion_test.go`.

| Situation | Decision |
| --- | --- |
| B stops, A and C continue, A dies, and B returns. B has no exclusion of its own. The first plan overlooked this cost. | C's record of the exclusion of B is evidence for B too. |
| C deleted that record at B's first frame if A still seemed live. We guessed that this was harmless. In a scenario in which A lost its power as B started, 3 of 8 groups then waited forever. | C keeps the record until B has passed its check. B keeps the evidence of both reporters. |
| C's disk stalls, so C could not confirm the end, and A would need the store to readmit B. | An exclusion starts only after a test write has been synced. |
| C's disk stalls during the exclusion. Withholding its reports would keep B from rejoining. | Only the partner's reports wait for the sync. Others get the record that is on the disk. |
| We assumed that a peer that is not live has failed. Two healthy followers briefly seem silent when the cluster becomes idle, and excluded each other every 6 s. | A voter must also leave queries unanswered for 450 ms. |
| A planned restart closely follows or precedes a failure. | A shutdown completes pending exclusions, and a node that has shut down is excluded at the next tick. |

## Costs in availability

| Case | Release 0.4.0 | Now |
| --- | --- | --- |
| A hard reboot beside a node that has been dead for a few seconds | An operator | No operator |
| Two or three processes crash within 1 to 3 s, and one stays down or returns with an empty disk | No operator, unless a machine rebooted | `recover NODE_ID` |
| A crash beside a dead node directly after a split, during the joint configuration of its replacement, or before the node has caught up from its own restart | The same | The same command |
| A voter is excluded, both others crash, and only one of them returns with it | The same | The same command |
| A restart beside a dead node while a voter has a full disk, and so cannot store an exclusion | The same | The same command |
| Any restart beside a dead node before `upgrade finalize`, including the restart that upgrades | The same | The same command |
| An excluded voter returns in a store outage, and one of the other two is down | It serves | It waits for the store or that node |
| All voters restart in a store outage | They serve after 3 s, possibly from old disks | They wait for the store or `recover --without-store` |
| A restart beside a dead node in a store outage | It waits | It waits |

The commit path gains two comparisons per message, and no write. An exclusion takes three small WAL records per replica. It writes to the
store only if the partner does not confirm its end. Such a tombstone has one byte and is never collected, because any old disk can name it.

## An empty node at the voter's address

The second row could resume by itself if a new identity at the silent voter's address counted as the loss of that voter. We rejected this.
A node whose volume is not mounted, or a pod that has received the address, looks the same, and the voter's disk then still exists. One
rolled-back disk would overwrite a commit that this disk holds. Only an operator knows that a disk is gone, so the status names the command.

An old disk is different. The audit restarts all nodes, one from a snapshot. That node retired its identity, and the others then waited for
it forever, which we had not foreseen. The retired node knows its former ID, and that its own disk was the faulty one. Its frames now name
that ID, which then counts as lost.

## Effects on the tests

Four planted bugs were no longer caught after the change, although their tests passed. The new wait masked one. Elections and edits around
the exclusion stored the commit index that two others omit. A fast disk completed the exclusion before the shutdown ended. The scenarios now
remove those side effects.
