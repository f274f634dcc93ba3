// Package twohopmodel is an executable model of a 2-hop commit path that qcommit does not ship;
// journal/two-hop.md gives the reason. Its tests search every state of one session within small
// bounds, and show that the protocol is safe and that it is unsafe without any one of its rules.
//
// The version that a client's commit received is its epoch for the next one. The client sends that
// commit to every replica. The leader and one follower prove it, and a new leader replays the copies
// of a quorum. Any other write changes the version, which revokes the epoch.
//
// The model makes these abstractions:
//
//   - A node syncs in order and answers after the sync, so an unsynced step is a step not taken.
//   - A node that is down or partitioned takes no step. It loses its role and its unproposed entries
//     when it adopts a term, which covers restarts. Disks are never emptied or rolled back.
//   - A client's message is delivered at any later time, or never. A client learns of a commit as soon
//     as the replies that prove it exist.
//   - An election, a collection of copies and the replication of a log to one node are single steps.
//   - One membership change replaces node 2 with node 3. Its quorum is joint until it is applied.
//   - A commit is indivisible. Flushes, splits and commit times are not modeled.
package twohopmodel
