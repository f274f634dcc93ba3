# Shards

## Problem

A node used about 3 cores, because all its groups ran on one event loop. A small commit takes about 4 us of its leader's loop, so three
nodes completed 600,000 per second with 3 cores each, and no more with 4 or 6. A first step had divided `replication.Host` into node-wide and per-loop types, and left
a list of 16 things that a second loop needed. Several were safety rules.

## Decision

To its peers and to its controller agent, a node still behaves like one loop. Three mechanisms cover the list.

| Mechanism | Replaces |
| --- | --- |
| One dispatcher admits each frame against a node-wide `peers.Contact`, and gives every loop the header and its own groups' messages | Connections per shard, a negotiation of shard counts, and any agreement between loops about boots and positions. The wire format is that of release 0.4.0. |
| `replication.ShardTable`, an immutable snapshot of each replica's shard and of the groups that it can still create | Questions between loops before a learner is created or a replica is reported as missing. A message on the wrong shard is dropped, and Raft repeats it. |
| `shard.Set.Post` pauses all loops for one callback | A second version of join, recovery, readiness, reports and the continuity check of a flush, whose code hardly changed |

The WAL needed no rule. A batch had always taken the records of an unfinished iteration too, so only single mutations were ever atomic.

### Options that were not built

| Option | Why not |
| --- | --- |
| A connection per pair of shards | It saves one wake-up per frame. But either the sender must learn the recipient's table, or the recipient needs the dispatcher anyway, and boots and positions must still be shared. |
| One loop that forks its groups onto workers in each iteration | It adds no rounds and balances itself. But every iteration waits for its slowest group, and all code that applies an entry would have to know what is shared. |
| The shard as a function of the hash | A learner does not know its range, so a replica could span two shards. A hot range would never spread. |
| Moving a running replica | It needs a replay or a transfer of timers, watches and tasks. Only a new child moves, before it has any. |

## Wrong guesses

- **A child can stay on its parent's shard until a restart.** A new cluster has one partition per node and splits it under load, and both halves have the same leader. With 3 shards,
  one loop was 77% busy and the others 10%, and the rate was that of one shard plus 30%. The parent now writes the child's log, and another shard loads it.
  That must follow the publication of the parent's results, or a subscriber could see the child's changes first.
- **Consecutive partitions belong on one shard.** For the same reason, a start deals them out in turn.
- **The mutexes of the log, the budget and the page cache limit next.** At 1.17 million commits/s, the log had about 2% of all time spent waiting for mutexes, the budget 3% and the page cache
  none. The execution pool had 74%, nearly all of it from requests that queue, and the peers' senders 14%. The task for results ran 30% of the time, and the admission dispatcher 15%. None was changed.
- **The load generator can use the SDK.** It takes 6.3 us per small commit, against 11 for the three nodes together. `benchmarks/saturation` takes 2.
- **A frame's flags can describe its loop.** A follower acts on the last frame of any loop, so keepalives and idleness describe the node.

## What each change gains

Commits of 40 bytes from 6 batching clients, on loopback and tmpfs. These are single runs of 7 s without steal time, beside other work at a lower priority.

| Step | Cores per node, shards | Commits/s | Cores used per node |
| --- | --- | --: | --: |
| One loop | 4, 1 | 607,000 | 2.2 |
| Shards, with each child on its parent's | 4, 2; 7, 3 | 812,000; 783,000 | 2.8; 3.0 |
| Each child on another shard | 4, 2; 4, 4; 7, 6 | 902,000; 955,000; 930,000 | 3.3; 3.8; 4.6 |
| 12 partitions instead of 6, and twice the requests in flight | 8, 8 | 1,165,000 | 5.0 |

The last two changes were measured only together. A partition's leader saturates its loop at about 160,000 commits/s, so a small cluster now splits further above 100,000 per partition.
Runs on 4 cores that included those splits, and merges, had 630,000 to 771,000 with 4 shards.

## Scaling

Default settings, in two alternating pairs of runs of 7 s after 23 s of warm-up. With 8 cores, the generator and the store shared the nodes' cores.

| Commit | 4 cores, 1 shard | 8 cores, 8 shards | Ratio | 4 cores, 4 shards |
| --- | --- | --- | --- | --- |
| 40 bytes | 537,000; 657,000 | 999,000; 1,334,000 | 1.86; 2.03 | 630,000 to 955,000 |
| 1,000 bytes | 390,000; 456,000 | 716,000; 736,000 | 1.83; 1.62 | 525,000 |

Against 4 cores with 4 shards, the ratio is only about 1.4 to 1.55. A node of 8 cores used 4.6 to 5.5 of them, and no task was saturated: the closed loop
of 14,400 commits waited for wake-ups, with each loop runnable 15 to 20% of the time. At 1,000 bytes on 8 cores, a node's buffer varied between 1.5 and 2.7 GB and
memtables were spilled, so that rate is not shown to be sustainable.

## The default count

Each shard with a leader sends its own frames, and a received frame needs a wake-up that a single loop does not, because that one reads its sockets itself.

| Load | Cores | CPU per commit with 1 shard, us | With several | p50, ms |
| --- | --: | --: | --- | --- |
| Small commits, saturated | 2 | 10.1 at 494,000/s | 11.0 at 509,000/s with 2 | |
| `fleet`, 90,000/s | 4 | 85 | 92 with 2; 96 with 4 | 5.5; 5.6; 6.2 |
| `fleet`, 100,000/s | 4 | 85 | 95 with 2 | 4.4; 6.1 |
| `streams`, 300,000 deltas/s | 4 | 28 | 33 with 2 | 7.7; 7.6 |
| `fleet`, 30,000/s | 6 | 173 | 228 with 6 | 2.4; 2.6 |
| `streams`, 200,000 deltas/s | 6 | 38 | 46 with 6 | 5.6; 5.8 |
| Idle | | 0.9% of a core per node | 1.5% with 8 | |

On 4 cores, shards help neither `fleet` nor `streams`. Their one loop is about half busy while the node uses 3 cores, so a burst exhausts the cores first. The default is therefore one shard up to
4 cores. Above that it is one per core, up to 8: a leader's loop has five times the work of a follower's, and leaderships move, so there must be enough loops that two leaders rarely share one.
p99 was dominated by the machine's other work in all these runs.

An idle node in a cluster of 9 sends 36 messages per second with 8 shards, and at most 15 with one. Letting the first loop run all shards while the load is low would remove that cost
and the one in the table. It is not built.

## Faults

`fleet` at 30,000/s on 3 nodes of 4 cores with 3 shards had no failed request and no violation through a kill, a pause and a rolling restart. The longest commits took 121, 209 and 201 ms.

The simulation draws the count at each start, and stalls single loops. Its changed schedules found two older liveness bugs: restarted voters that waited for the log of a learner, and
a cluster map of a lost history. In the second, two old disks continued with version 8 of the map, while the absent node had version 10, which all nodes then adopted. The controller now starts a new
epoch after each term gap.

## Known limits

- A loop that stalls holds up others at the next callback of the controller, within 250 ms.
- One spill, one merge of tables and one warming step run per shard, not per node.
- Nothing keeps two leaders from sharing a shard, and the balancer does not know the shards.
