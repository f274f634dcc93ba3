// Package rejoinmodel is an executable model of the rejoin protocol of package replication. Its
// replicas decide with the production code of package rejoin. The tests
// search every state of a Raft group within small bounds, and show that the protocol is safe and
// that it is unsafe without any one of its rules. docs/guarantees.md states the fault model.
//
// The model makes these abstractions:
//
//   - One node, B, can have its disk rolled back or emptied, once. Any node can restart.
//   - A disk position is one bit: whether it is newer than the backup that B is rolled back to.
//   - A message is delivered at once, lost, or held in a single slot and delivered at any later time.
//   - An entry is acknowledged once a quorum has synced it in its term. The leader's reply is never earlier.
//   - There is no clock. At each decision of a replica, any set of the other voters can count as silent.
//   - Every node can read the store, whose position records reveal no rollback.
//   - An append carries a prefix of the leader's log, so it also stands for a snapshot.
//   - A fourth node can replace one of the three voters, through a joint configuration. That voter can then delete its
//     replica, and answer that it has none.
//   - Any entry can be a split, whose child is another instance of the model. B must know that it may have applied it.
//   - A node of release 0.4.0 is one with a true disk proof and without exclusions.
//   - No recovery leaves a sole voter, and no disk runs beside its copy. The simulation covers both.
//   - A node that is down or partitioned is a node that takes no step. A retired node never returns.
package rejoinmodel
