# Credits: the excess waits in the clients

## Problem

At four times its capacity, a cluster completed 57% of that capacity, and many commits ended with `outcome_unknown`. A refusal costs a
node as many packets as a commit, and a request that ages in a socket has a timeout that the node cannot see. [fair-queue.md](fair-queue.md) had tried
a pause in the SDK after a refusal, which still needs one refusal per client, partition and pause.

The roofline is simple: the node receives only what it can serve, so the goodput is the capacity and nothing times out.

## The signal

| Option | Verdict |
| --- | --- |
| A cumulative limit for each connection, as in QUIC | Not built. One stalled partition uses up the credit of all others on its connection, and through a gateway that is the whole cluster. A blocked client also needs packets that carry only credit. |
| The node states a window, its budget divided by its active clients | Not built. It always applies, so it delays the bursts of a healthy cluster, and a client of a high rate bears all of a brief overload. |
| A window that follows the client's own latency | Not built. Slow replication would lower the capacity, which is how the first concurrency limit turned a kill into an outage. |
| One bit in the response to a write, and a window for each partition in the client | Chosen. The node keeps no state but its queue, and sets the bit under the lock that it takes anyway. A gateway passes it on, and a refusal of release 0.4 means the same. |

Credit is limited only once the queue is so long that refusals are due. Before that, one queue at the node divides the delay better than
thousands of small windows, so a burst or a failover is handled as before.

Reads wait in the same order as writes, but take no part of the window. With a window of their own, all of them would be served. As a part of
the common one, a few reads that wait for a failed store would stop the commits.

## Steps

The simulation has 5 nodes that complete 7,800 commits/s. These are its timeouts in 6 s, at 30,000/s unless stated otherwise. Each row includes those above.

| Change | Timeouts, by seed |
| --- | --- |
| A waiting call may be sent until three quarters of its timeout | 61 at 24,000/s. It arrived with 500 ms left, and the node paused its connection for 250 ms each way. |
| Only until half | 23; 1,312 |
| A throughput estimate after 150 ms instead of 1 s, pauses of at most 50 ms, and the newest call first only after a failure | 81; 101. With small further changes 262; 686, so these counts vary widely. |
| No write to a silent partition, see below | About 20; 230; 3; 170 |
| The balancer waits 600 ms before it acts on a new backlog, and the execution time counts in full | 5; 4; 3; 25 |
| While credit is limited, a request must be finished in half of what is left of its timeout | 0; 0; 0 |

Most timeouts came from the balancer. The first node to report its backlog gave partitions to nodes that were as overloaded. Their new leader
announces itself, so the clients abandon their overdue attempts, and the next refusal can only end as `outcome_unknown`.

| Option against that | Result |
| --- | --- |
| Announce a leadership 250 ms late | Half as many timeouts. Rejected. |
| Hold the penalty back for 600 ms, and discard it if the other nodes then report as much | None in 6 seeds, and it is part of the last two rows above. But it delays the relief of a node with half of its CPU, which failed commits in 3 of 16 seeds. Removed; `e7a5f814` has it. |
| Ignore a backlog while the node's request rate has just risen by a quarter | Against the mean of 1 s: 12 to 48 timeouts in 2 of 7 runs, and no failed commit beside the slow node in 16 seeds. Against that of 2.5 s, which was chosen: no timeout in 9 seeds, and one failed commit in 13. |

Limiting credit only from a queue of 1.5 s, whatever the timeout, brought back 1 to 6 timeouts in half of the seeds.

Two nodes with half and none of their CPU (`TestKillBesideSaturatedNodeAtPeakLoadRecovers`) fail 1 to 80 of 71,000 calls in 1 to 3% of the seeds. Before, that was
0.2%, but with a quarter less execution capacity in the simulation, and the two causes were not separated. Some of those calls wait in a window for one
slow attempt, so a client without a waiting request is now always granted credit. The others move between leaders three or four times, each time to the end of a
queue, so a saturated node now receives nothing for 2.5 s after it was relieved. One of 40 seeds failed with both changes.

## A node that cannot answer

With a twentieth of the time on two cores, a node read nothing for a second. Its clients had no window yet, replaced their connections and sent everything again:
40,000 to 52,000 of 200,000 commits timed out, all in the first 4 s. An initial window would delay every first burst, and not protect a client whose window has grown.
So 100 ms of silence bound the window too. Then 78, 110, 201 and 1,030 timed out, on a machine with a load average of 40, and 18 with the later changes. Such a window refuses no call,
because a stall of 1.5 s would otherwise fail calls that can still succeed.

That rule at first also applied to the routers of nodes, whose windows no response enlarges. Gateways stayed at 4 writes in flight, and we took the
result for their capacity. Without it they pass the simulation's test at four times the capacity.

## Real processes

Three nodes of one core on an idle machine with 32 cores, loopback and tmpfs. `fleet` has 1,000 clients and timeouts of 2 s. These are single runs.

| Nodes; SDK | Offered per second | Acknowledged per second | `outcome_unknown` |
| --- | --- | --: | --: |
| New; new | 55,000 for 8 s | 37,400 | 0 |
| New; new | 200,000 for 20 s | 37,800, and 40,000 in the first 10 s | 0 |
| New, without pauses of connections; new | 200,000 for 10 s | 47,400 | 0 |
| New; 0.4.0 | The same | 20,200 | 4,911 |
| 0.4.0; 0.4.0 | The same | 11,100, and none from the sixth second | 1,003,372 |
| New; new, with 10 batching clients | 300,000 for 10 s | 79,300 | 0 |

The pauses of connections gain nothing with credits. They stay for callers without credits, for which we did not measure their removal.

Another client's p99 was 1,270, 254, 16 and 2 ms in the seconds after the overload. During it, that client offered 500/s where each of the
others got 38/s, so its calls waited for up to half of their 30 s, and 987 were refused. The release delayed them by 12 s too.

## Isolation

Credits could bound a noisy client to any window, so we measured what a window can gain, by dividing the execution capacity. The nodes have 4 cores. Cells
have the other client's p99 in ms, and the disturbance's rate. These are single runs of 4 to 5 s.

| Disturbance | None | Capacity 3,000 | 250 | 62 |
| --- | --- | --- | --- | --- |
| One session with 150,000 commits/s | 1.5 | 4.7; all | 4.3; 118,000/s | 3.7; 33,000/s |
| One session with 150,000 reads/s | 1.5 | 20; about half | 17 | 8.0; a third |
| Another token with 400,000 commits/s | 1.3 | 7.7; 168,000/s | 5.1; 126,000/s | 2.9; 70,000/s |

No window reaches twice the undisturbed p99, and the smallest costs 60 to 80% of the throughput. At a latency of 30 ms it would allow 2,000 commits/s per node,
so it was not kept. The flooding token had 366 timeouts with the normal capacity. The leader of a hot session is no longer marked as slow.

## Faults

One run each of `benchmarks/faults`, with the Go clients alone. No request failed. Cells have the longest commit in ms, and the p99 from 2 s on over the healthy one.

| Cluster | Healthy p99 | Kill | Pause | Rolling restart |
| --- | --- | --- | --- | --- |
| 3 nodes of 4 cores, 60,000/s | 5.6 | 104; 1.9 | 516; 1.9 | 364; 7.0 |
| 5 nodes of 1 core, 30,000/s | 9.0 | 127; 6.6 | 252; 1.8 | 398; 18 |

In a rolling restart each node is ready after about a second, and the next one then gives it leaderships while it is cold. That is a suspicion from the logs.

The simulation showed that after a pause of the controller's leader, nodes without a replica of the controller kept reporting to it for over 3 s. They could receive no
leadership in that time. A new leader now redirects all nodes at once.
