# Making the tests hold the protocol

## Problem

At `73c4f65`, seven safety conditions could be removed together, and all tests and 1,500 seeds still passed. The
rejoin model imported no production code, and the simulation's client had its own copy of the SDK's quorum rule.
A rewrite of the commit path could have dropped any of them unnoticed.

Random faults miss them because each needs three or four events within milliseconds, and because a simulated link
fails as a whole. Raft's figure 8, for example, needs an append that carries an old entry but not the new leader's own.

## Shared rules

`internal/directack` and `internal/rejoin` have no I/O, clock or allocation.

| Option for the gate | Result |
| --- | --- |
| It owns a map of reports and their times, as before | Not built. The model hashes its states as bytes, and a clock multiplies them. |
| It owns a fixed array of reports | Not built. Production would need an eviction rule, which is a new way to lose a floor. |
| The caller keeps the reports and says which voters are silent; terms and indexes are generic | Chosen. The model's gate has 4 bytes, and tries every set of silent voters at each decision. |

Porting showed that the model had checked another protocol than the one that shipped:

| | First model | Production |
| --- | --- | --- |
| A repeated report | Replaces the floor | Can only lower it |
| A silent voter's floor | Is dropped for good | Is omitted per vote |
| Release of the floor | Per voter | For all voters at once |
| A refused vote request | Raises the term | Is dropped before Raft sees it |
| The reporter's bucket check | Is repeated at the decision | Is a flag in a report, which can be stale |

We expected the first or the last row to hide a bug. Neither did: the same 21 searches (`-long`) find no violation
in 89.3 million states, 26.7 million in the largest, and each rule still has a counterexample. The token handshake
that drops frames of earlier boots is still only abstracted in the model; a scenario holds the real one.

## Scenarios

The simulated network got a hook that edits or loses single Raft messages of one group. With it, each scenario drives
real nodes to the loss itself rather than to an assertion about the rule, so it survives a rewrite of the rule's code.
docs/verification.md lists them. Each passes with 300 seeds, and fails at the first seed with its planted bug.

A statement used to carry the replica's term, and now carries the entry's. They are equal whenever it is sent, so the
wire is unchanged, but the statement now identifies the entry without relying on the condition.

One script was wrong at first. It dropped every response to an append, including that of the previous entry, and in 1 of
300 seeds the leader then probed the same index forever.

## One condition was redundant

"No direct acknowledgment during a membership change" had no scenario, because no loss exists. Let the leader of term T
have applied the voters V, with |V| = 3, and have proposed a change to V'. Entry e follows the change, and two voters of V
append e in term T and sync it.

1. etcd raft allows one unapplied change, and qcommit changes one member at a time. So V' has 2, 3 or 4 voters, and
   differs from V by at most one.
2. Take the first leader after T whose log lacks e. It has applied no membership later than V', because a later change
   follows e in the log. For V and earlier memberships, two voters of V are what Raft itself requires for a commit.
3. A quorum of V' is both of 2, 2 of the same 3, or 3 of 4. Each omits at most one voter of V, so it contains a holder of e.
   That holder voted after its append, and would have refused the candidate.

The condition is removed. `TestAcknowledgingPairIntersectsEveryQuorumAfterOneChange` enumerates step 3, and
`TestDirectAcknowledgmentDuringPromotionSurvivesFailover` runs the case of four voters. Joint consensus would void step 1.

The attempt to lose a commit found the condition that does matter during a change, and that no test held either: the
applied membership must have exactly three voters. Any two of four intersect every quorum of those four, so naming them
looks safe. But if one of the two is being removed, the other two are then a quorum.

## Planted bugs

The script used to run all scenarios and 200 seeds for each bug, and accepted any failure. Now each bug names its tests.
That exposed two weak ones:

- `TestBufferIsKeptUntilManifestIsPublished` missed the early release of the buffer, which only random faults caught. The
  first failed PUT ended its only flush before the false publication took effect. It now flushes three times.
- The scenarios for the vote floor and for a seal between fragments catch their bugs in only some seeds, so their
  files request 20 seeds. With a single other seed, 2 of 70 bugs were missed, so every scenario gets at least 10.

`TestReadSurvivesCollectionOfItsObjects` missed its precondition in 10 of 300 seeds: the power loss came before the sync
of the checkpoint, and the leader served the read from its log. It now waits for that sync, and passes all 300.

## CI

The fuzzing is bounded by inputs and not by time, so that two cores check as much as 32. A run of the end-to-end tests
beside others failed because the release fixture needs its recorded ports. Any parallel cluster can allocate one of
them, so that test now runs alone.

The race detector found nothing, also with it in the nodes of the end-to-end tests. Fuzzing found one fault: `wal.Log.Read`
sized its buffer by the length in a header, up to 4 GiB, and the fuzzer's process hung on two cores. That needs a header with
a valid checksum, which the older target could not produce. A large read now checks the file size first.

On two cores of a shared machine, at `df7cd6a`: `make test` 386 s, `make race` 692 s, 31 planted bugs 244 s, fuzzing 240 s.
