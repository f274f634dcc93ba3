# One event loop, and how it drives etcd raft

## Problem

The commit path must batch without timers, acknowledge on any two syncs, and run unchanged inside a
deterministic simulation. etcd raft v3.7.0 gets in the way three times, all seen in its source.

## Decisions

**One loop per node, not one goroutine per partition.** A shared loop turns all partitions' work into one
WAL submission and one frame per peer. The estimate before writing it was half a core at 300,000
commits/s, because validation, hashing and compression run in the stream goroutines. A loop per partition
was not built.

**Blocking code on a runtime interface, not callbacks.** Flush, compaction and reads are ordinary blocking
functions that wait only through `sched.Runtime`. The simulation runs them as coroutines. `testing/synctest`
was rejected because it does not fix the order of runnable goroutines, so a seed would not replay.

**Stable at once.** With `AsyncStorageWrites`, `maxAppliableIndex` stops at the last locally stable entry, which
puts the leader's disk into every commit. The log store serves entries from memory, so the loop answers
`MsgStorageAppendResp` immediately. The responses that count toward a quorum (`MsgAppResp` and votes, also
the leader's to itself) still wait for the sync. The alternative, a second apply path that reads
the commit index, would have applied each entry in two ways.

**Own election timer.** `resetRandomizedElectionTimeout` draws from `crypto/rand`. Followers never tick raft.
The loop calls `ForgetLeader` and `Campaign` from a seeded timer, which also lets a closed connection
start an election at once.

**Reads ride on entries** (until [read-barriers.md](read-barriers.md)). An entry that is proposed after a read and commits in the same term confirms
leadership as well as a heartbeat round does. A busy partition sends no message for reads.

**Checkpoints hold the newest membership.** raft ignores a snapshot that does not name its recipient, and the
snapshot index only moves with a flush. Each change entry carries the whole membership, the checkpoint is
rewritten with it, and replay skips older changes. Manifest edits are skipped in the same way.

**A split copies the log.** Options: (a) stop commits, flush, then split, which makes commits wait for the
store; (b) put the unflushed tail into the split entry, which sends it twice; (c) let each replica copy
its own log since the checkpoint into the new group. (c) needs no network and no new replay logic: the
child replays the parent's history and takes the other half at the split entry.

## Wrong guesses

- The first rejoin gate let a node proceed without a silent voter once its *own* bucket record agreed. The
  model check found a loss when the other survivor was the rolled-back one ([rejoin-model.md](rejoin-model.md)).
- A follower with a full buffer first dropped appends by itself. That deadlocks when the other follower
  dies: it needs a `published` entry to free space, and that entry is behind the dropped ones. Now the
  leader withholds entries, and only while it has a quorum without that follower.
