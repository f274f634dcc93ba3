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

## Moves, placement and splits in release 0.5.0

| Log entry | Quorum afterwards |
| --- | --- |
| 1. The new replica becomes a learner | Two of the old voters |
| 2. Once it is current, it is promoted in a joint configuration | Two of the old voters and two of the new ones, so the two that stay suffice |
| 3. The old replica is demoted to a learner. It still votes for replicas that have not applied this entry. | Two of the new voters |
| 4. The old replica is removed, and deletes its data | The same |

While a voter is unreachable, a running replica is neither replaced nor removed. The move, and a `decommission` that needs it,
waits until that voter returns or is replaced. If a learner receives nothing for `--dead-node-timeout` (at least 20 s), the controller
chooses another destination, and tries every other node before it repeats one. A node with a full buffer or `disk_failing` receives
a replica only if no healthy node can.

A partition's weight is its share of the load (commits, reads and bytes, averaged over about 20 seconds). In
a nearly idle cluster it is its share of the hash space. One replica is the partition's *home*, which leads it in a
healthy cluster. A node's load is the weight of its replicas, with the homes counted twice. `status` shows it as `LOAD/MEAN`.

| Rule | Value |
| --- | --- |
| Zones | A partition spans as many `--zone` values as possible. This comes before load, so give zones equal node counts. |
| Balancing starts | When a node's load is 20% off the mean, or that of its homes 35% |
| Capacity | Balancing copies nothing to a slow node, or to one whose utilization is above 75% |
| Rate | A node receives 2 replicas at a time. Balancing copies at most 6, or one per four nodes, at a time. |

A split halves a partition's range. Both halves start on the same three nodes, and balancing then
moves them. Each replica copies the unflushed log, so the partition first flushes, up to three times while
that exceeds 2 MiB. A split waits while a replica moves or lags or a slow store throttles the partition, and up to a minute for an erasure or for the
collection of an ancestor's objects. Partitions never merge.

| Trigger | Condition |
| --- | --- |
| Node count | There are fewer than P partitions, or one holds more than 1.5/P of the hash space |
| Load | One has more than 1.5/P of the load and 5,000 requests/s (2 KiB count as one request) |
| Command | `qcommit split PARTITION`, or `qcommit split --session ID` |

P is the count for a new cluster of N live nodes, or N below 500 requests/s per node. Above 100,000 requests/s for each of those
partitions, P is 4N even in a small cluster, so that a node leads on more of its shards.

One session cannot be divided, so a partition does not split by load while a single session has more than
half of its last flush. Splits by load also stop at a width of 0.3/P, and at P + N/4 + 8 partitions, because
each active partition costs store calls. Above 25,000 requests/s they continue, for up to 14 more partitions, until they divide a hot
routing key. Stored data causes no split, and a split copies almost none.

A new cluster has these partitions:

| Nodes | 3 | 4 | 5 to 125 | Up to 166 | Up to 250 | More |
| --- | --- | --- | --- | --- | --- | --- |
| Partitions per node | 2 | 3 | 4 | 3 | 2 | 1 |
