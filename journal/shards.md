# Shards

## Problem

A node uses about 3 cores, because all its groups run on one event loop. `replication.Host` was that loop, its connections, its groups and
the node's identity in one type of 70 methods, mostly without locks. A second one could not exist.

## Decision

| Type | Owner | Holds |
| --- | --- | --- |
| `identity.Identity` | Node | The node ID, the cluster ID and the stored format versions |
| `peers.NodeState` | Node | Health flags, draining, the unverified quorum start, and the removed nodes as an immutable snapshot |
| `shard.Loop` | Shard | Time, ticks, idleness, sync callbacks and the queues |
| `shard.Connections`, `peers.Peer` | Shard | Frames, nonces, liveness, clocks, observed positions and latencies |
| `replication.GroupSet` | Shard | The replicas, which see the loop only through the interface `replication.Host` |

A node still runs one shard. 16 seeds of the simulation kept their trace hashes. The speed was not measured: groups now call the loop
through an interface, and a received frame no longer needs a closure.

## Options that were rejected without being built

- **Peers as node-wide snapshots.** Every frame changes a peer's liveness and clock, so each would allocate a snapshot. Liveness also
  describes one connection: a frame to one shard does not show that the sender's other loops run.
- **A separate order for each queue.** A disconnect could then overtake earlier frames. All typed queues of a loop share one order and one mutex.
- **The groups in package `shard`.** Splits, reports and removals need the internals of several groups, which would all have been exported.

## What several shards still need

Wire:

1. The transport has one handler for `transport.Replication`. Each shard needs its own connections and poller. Nodes can differ in their shard count,
   and release 0.4.0 has one, so either the sender learns each group's shard or the receiver forwards messages through a `Queue`.
2. `handleRaftMessage` creates a learner for an unknown group, and `sendReport` says that the replica is missing. Both are safe only on the shard that owns the
   group. They need a node-wide table from group to shard, which `maySplit` must use too.

Rejoin reports:

3. `Peer.Positions` is per connection, but a position describes the peer's whole WAL. A report must have the highest positions that any shard has observed.
4. `Peer.AdmitBoot` refuses a second boot while the first is live. Two shards could admit different boots, so that choice must become node-wide.
5. `NotifyVerifier` calls `NoteCaughtUp` for its own groups. The verifier must wait for all shards.
6. `ClassifyFailure` asks only its own application for unflushed writes. It must ask all of them, or a revoked node could delete its WAL.

Splits:

7. `Split` and `SplitEmpty` create the child synchronously in the parent's `GroupSet`. The table of item 2 must change in the same step.
   `Loop.Run` loads every group of the log, and needs a filter, which could also rebalance at a restart.

Locks and assembly:

8. One mutex guards all logs. `OnSynced` must wake every loop, and one loop should call `Maintain` and `StartReadAhead`.
   One loop's `Submit` would also submit the half-finished iteration of another, so check the records that must be written together, such as a split's.
9. The metrics of `replication` are registered per `GroupSet`, and need a label or a sum.
10. The controller, readiness, `Drain` and `CompareHealth` address one loop. They must visit all, and requests need a backend that selects the shard by hash.
11. Frames, disconnects and submissions have typed queues. The controller and the completions of background tasks still use `Loop.Post`.
