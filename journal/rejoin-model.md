# Model checking the rejoin protocol

## Problem

Raft assumes that a disk never forgets. An emptied disk is easy to detect, because the node's identity
is gone with it. A disk that was restored from a backup is not: it is a valid, older state. The starting
design had a protocol for this case (witnessed positions, a gate after each start, a vote floor, a bucket
record), and called it unproven.

## Method

`internal/rejoinmodel` is a breadth-first search over three voters. It is Go rather than Spin, so that it
runs with `go test` and needs no other tool. The package comment lists the abstractions. The invariants:

- every leader holds every entry that was acknowledged in its term or earlier;
- a term has one leader;
- no leader has an acknowledgment from a follower that lacks the entry (etcd raft panics on that);
- some node can still be elected.

An entry counts as acknowledged once two nodes have synced it in its term, whether or not the leader
knows. That is what a client with direct acknowledgments knows, and two of the repairs below depend on it.

## What the search changed

| First version | Counterexample | Repair |
| --- | --- | --- |
| The vote floor ends when a current leader has matched the replica's log. | B syncs an entry and is rolled back. The leader A matches B's empty log. B drops the floor, and C elects it. | Only a log that reaches the floor ends it. The floor is then redundant. |
| A report covers the synced log. | B syncs an entry, acknowledges it to the client and is rolled back. A reports before its own sync, then syncs and acknowledges. B's floor lacks the entry. | A report covers the log in memory. |
| A floor is fixed by the first report. | The reporter loses its unsynced tail, or a new leader truncates it. No log reaches the floor again, and nobody is elected. | A replica repeats the query while it is below the floor, and takes the new value. |
| A majority suffices if the replica's own bucket record agrees. | 13 steps. B is rolled back, gets both reports and never reads its bucket record. C receives the entry after its report. A restarts, proceeds without C, and B elects it. | The bucket records of both nodes of the majority must agree. The report says whether the reporter has checked its own. |
| After proceeding with a majority, the replica accepts messages from every voter. | The silent voter is the old leader. It returns with an acknowledgment that B's disk has lost. | A replica accepts Raft messages only from nodes whose report it has checked in this boot. |

Wrong guess: for the third row, the first repair was to send a report only after its entries are synced.
That passed all bounds with two terms. With three terms the search found a 16-step trace after 14.3
million states, in which a new leader truncates the reported, synced entry.

## Results

These are the figures of the first model. [protocol-tests.md](protocol-tests.md) has those with the production gate.

`go test -v ./internal/rejoinmodel -long`, 98 s on 4 cores. No violation in 21 searches with 69.5 million
states in total; the largest has 19.3 million. Three fault models (any rollback while all voters answer,
a witnessed rollback with a silent voter, an emptied disk) are each searched with these bounds:

| Terms | Entries | Restarts, of one node or of all | Delayed messages | Runs without `-long` |
| --- | --- | --- | --- | --- |
| 2 | 1 | 1 | 0 | yes |
| 2 | 1 | 0 | 1 | yes |
| 3 | 2 | 0 | 0 | |
| 2 | 1 | 2 | 0 | |
| 2 | 2 | 1 | 0 | |
| 3 | 1 | 1 | 0 | |
| 2 | 1 | 1 | 1 | |

The restart after the disk fault is additional. `TestEveryRuleIsNecessary` removes each of the 16 rules
and prints a shortest counterexample.

An unbounded number of delayed messages, one at a time, was tried first: 2 terms and 1 entry already had
over 7 million states, and 2 entries did not finish in 60 s. The bound on delays made the rest affordable.

## What remains

`TestUnwitnessedRollbackWithSilentVoterLosesEntry` shows the limit. If no bucket record and no reachable
peer is newer than the restored disk, and the only other holder of an entry is silent, the two remaining
nodes cannot distinguish this from an ordinary failure of the third. They must proceed in the ordinary
case, so they proceed here too. The alternatives are a bucket write on the commit path, or no service
after a restart while one node is down. docs/guarantees.md states the limit.

The model has a fixed membership and one group. Membership changes and splits during a rejoin are
covered only by the simulation.

[exclusion-model.md](exclusion-model.md) describes the later model, which removed both limits.
