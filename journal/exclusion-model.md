# Model checking exclusions

## Problem

Disk proofs could be false, were easily lost, and did not cover a hard reboot beside a dead node. The plan was to replace them by
exclusions: B drops the messages of a silent A, commits a new entry with C, and has C store its ID. A first model of that plan had no
membership changes, splits, snapshots or mixed versions. [exclusions.md](exclusions.md) has the implementation and its costs.

## Method

`test/rejoinmodel` runs the production types `Check`, `Exclusion` and `Evidence`. It gained:

- a fourth node and a move through a joint configuration, whose entries each node applies at any time;
- an invariant for splits: after its check, B must know of every index that its lost boot may have applied;
- nodes with true disk proofs, which stand for release 0.4.0;
- random paths for bounds that are too large to search. Each path draws its own weight for each action and link.

No node of the new release has a proof, so every restart is as suspect as the rollback. The store's position records are no longer in the
model, because safety no longer depends on them. An append already carried a whole log, so snapshots needed no new step.

## Options

| Question | Options | Choice and reason |
| --- | --- | --- |
| What shows that C has all that B did with A? | A newly committed entry; B's term and log end at the start, which C must reach | The second. It needs no entry, so it works in an idle group. It is safe only if B's own check has ended, and either half alone fails. |
| Who excludes? | Each voter for itself; both partners, with one record of both IDs | Both. Otherwise C, as the leader, commits with A and B without its own sync. A pair of IDs also needs no sequence numbers against late messages. |
| Who may use the record? | The partner; also the excluded voter | Both. Without the second, "B stops, A dies, B returns" would need an operator, which release 0.4.0 did not. |
| Mixed versions | Two special rules for downgraded nodes; no exclusion before `upgrade finalize` | The second. The search also refutes true proofs beside exclusions, in 14 steps. |
| Moves | Keep the evidence in a joint configuration; use it only with exactly three voters | The second. A joint configuration lasts milliseconds. |

## What the search changed

| First version | Counterexample | Repair |
| --- | --- | --- |
| A later report never raises the vote bound | C reports an empty log, catches up, stores a record and reports again. B uses the new record with the old log. | New evidence discards the sender's earlier reports. |
| An offer is stored once its term and log are reached | A's offer is delayed. A ends the exclusion and commits with B. C starts another one and stores the late offer. | An offer names the recipient's ID. |
| An exclusion without a record ends at once | Found by reasoning: the partner may have a record, which the excluded voter uses. | Every end needs the confirmation or the tombstone. |

Four more counterexamples need no exclusion. They are defects of release 0.4.0, with one rolled-back disk during a move:

| Counterexample | Repair |
| --- | --- |
| Only the incoming node has applied its promotion. B votes for it, is rolled back, hears from the two old voters, and votes again: two leaders in one term. | A report names the promotions in its log, and the check needs those nodes' reports too. |
| B is rolled back to a time when it was a learner, and passes the learner's check. | A learner that a report names so does the check of a voter. |
| The only report with the newest log is from a voter that the reported membership removes. | A change of the voters discards all reports. |
| A demoted voter ends its vote restriction without any report. | It needs the reports of a voter for that. |

The repair for promotions caused a livelock, which the simulation found. If only the learner had its promotion and two voters restarted, they refused every
log that was shorter than the learner's, and the learner could not campaign. The model had accepted any node's log as electable, and now accepts only a voter's.
A pending voter's term still counts, but not its log: until a report shows its promotion to be committed, the old voters have had a quorum for each committed entry.
That was first stated without an exception. A learner that has applied nothing can already have the end of the joint membership, and later entries that
only it and the old disk have acknowledged. Its log therefore counts from that entry on. A reader of the code found this: the exhaustive searches have too few entries for it.

## Wrong guesses

- The first repair for moves was to report the newest *committed* membership. The two leaders above need only an uncommitted one.
- Several rules at first seemed unnecessary. Every offer carries B's position, so the partner revealed the rollback before any rule mattered,
  unless it restarted, which the bounds rarely allowed. The searches with exclusions now run with peers that forget positions.
- The offered log and term seemed unnecessary when A is excluded. They are: B's own record follows its log on its own disk. They protect the
  excluded voter.

## Results

`go test ./test/rejoinmodel -v -long -timeout 0 -run 'Safe$'` took about 15 minutes on 3 cores. It found no violation in 44 exhaustive searches
with 87 million states, the largest with 9.4 million, and in 117 million steps of random paths with up to 4 terms, 4 entries, 3 restarts,
2 delayed messages and 6 exclusions. Each of 28 rules has a counterexample without it.

## What remains

Exclusions together with moves are covered only by the random paths. The model rolls back one disk, once. Two partners that are both rolled
back to the time of one exclusion accept each other's record, unless a position record or a tombstone reveals it.
