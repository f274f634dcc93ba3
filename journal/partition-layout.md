# The parts of a partition

## Problem

At `b9f5e58`, `internal/partition` was one package. The type `partition` had 124 methods, and every part reached all others through it.
`Manager` mixed the node's buffer with the state of the one event loop, without locks. Three functions interpreted log entries, a read had three
paths, and a full disk was the fill 1.25 + 1/128.

## Decisions

| Question | Chosen | Other options, not built |
| --- | --- | --- |
| How reads, flushes and spills see a replica | One struct, `replica.State`, in a package below them | An interface for each. The flush alone would need about 20 getters, with one implementation. |
| How they call back | Interfaces of one or two methods: `read.Shard`, `flush.Shard`, `flush.Writer` | A pointer to the partition, which is what had grown |
| The buffer with several event loops | One `buffer.Budget` with a mutex, because one disk backs it | A share for each loop. Uneven load would refuse commits while other shares are free. |
| Node-wide decisions that depend on all replicas | Each shard reports a summary every 50 ms, the period at which the one loop computed them | Locks on the replicas |
| The evaluation's access to the index | `session.CommittedState`, whose implementation holds the loaded pages | Passing pages through `session`, which would then import the tree |
| A full disk | `Level.IsDiskFull`. Frames keep the old value as its encoding, because release 0.4.0 needs it. | A second field in frames, beside the value for those nodes |

## Checks

The move of `session`, and that of everything else, each kept the trace hashes of 20 simulation seeds. Two changes of behaviour are separate commits:

- A full disk has the fill 1, so status shows 100% instead of 126%.
- A submitted read whose head is not in memory loads the page without a second barrier.

[shards.md](shards.md) describes what several shards then changed.
