# The controller

## Problem

Up to 1,000 nodes need one map of nodes and partitions, with traffic that does not grow with the
square of the cluster, and with no commit depending on it.

## Decisions

These were chosen by reasoning; the rejected options were not built.

| Decision | Rejected | Why |
| --- | --- | --- |
| The map holds targets, and each group's leader converges by itself | The controller orders each membership step | A controller failover would have to resume operations in progress. Now the leader derives every decision again from the map and the reports, and a dropped proposal needs no handling. |
| A log entry is a set of changed records | Commands that the replicas evaluate | Replicas of different binary versions cannot diverge, and entry, checkpoint, file and network update are one format. |
| Records carry their version and are never deleted | A history of changes in the leader's memory | A new leader can send an incremental update at once, instead of the whole map to every node. A removed node costs one small record forever. |
| Planning runs in the agent's task | In the state machine | The event loop also serves commits. |
| Each node creates its replicas from a plan in the bucket | `init` sends each node its replicas | A node could join through a seed before `init` reached it, and would then never create them. |
| The cluster ID is the hash of that plan | A random ID | A timed-out PUT of the marker can arrive after a repeated `init`. |
| `init` makes every node read a probe object | Comparing `--store` URLs | Equal URLs can reach different servers, and different URLs one bucket. |
| Every store call waits for the first check of the marker | Only a background check | A node must start during a store outage, so it could flush to a wrong bucket and release its buffer before the check. |

## Who occupies an address

The first design kept replaced node IDs and ignored their reports. That misses a node that ran only
briefly: it was never registered, so its delayed report looks like a new node and replaces the real
one. Now the leader sends a random challenge to the address, and accepts the node that echoes it.
`TestDelayedReportDoesNotUndoReplacement` fails with the challenge disabled.

## Recovery from one survivor

A survivor can be older than the bucket. The objects of its manifest may then have been collected,
and its next manifests would sort before the published one. `recover` compares the two and refuses.

## Balancing

Moves are greedy steps on a sum of squares, so they terminate. The figures are the highest node load
divided by the mean, from `go test -v ./internal/controller/...`, for growth from 3 nodes and 6 partitions.

| Attempt | Result |
| --- | --- |
| Search only in the direction of a node's largest deviation | 1.56 at 30 and 300 nodes. A node with five followers and no leader is both overloaded and short of leaders, and only the second was examined. |
| Search both directions | 1.25 and 1.17. But with real splits 12 nodes stopped with equal loads, some with two leaders and some with none. |
| Weigh the leader load's square by 3 | One leader on each of the 12 nodes; still 1.25 and 1.17. |

With 1,000 partitions whose weights vary from 0.3 to 1.7, 336 moves reach 1.28 with at most 11 peers.
Noise of 15% on equal weights causes no move in 200 rounds.

One hot session at 8,000 commits/s on 3 nodes caused two splits and two leader transfers, and then
nothing more (`qcommit bench --workload remnant --sessions 1 --rate 8000`). The splits do not help
there; the controller does not know how load is distributed inside a partition, so it only bounds them.

The factor 2 between a leader's and a follower's cost is an assumption, not a measurement.
