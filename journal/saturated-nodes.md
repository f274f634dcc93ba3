# Failing over onto a node that has no room

## Problem

In 30 minutes on 5 VMs, 6 of 30 faults failed 3,509 requests ([balancer.md](balancer.md)). Five partitions in 150 s reproduced it: one
failed 582. A sample of each node every 250 ms showed the common condition. At any time one to three VMs have 8 to 15% steal time, and
such a VM sends no more than about 20,000 packets/s. That is 9,000 commits/s, against 7,500 that each survivor must serve. Which VMs
are affected changes within a minute, so two runs on the same VMs do not compare.

## Causes and changes

| Observation | Change |
| --- | --- |
| The successor was the follower that led least. The balancer had relieved the weakest node, so **that one inherited all four partitions**. | A slow or saturated node inherits in proportion to what it still leads. A node that leads little because it has just returned still inherits most. |
| A transfer away from a saturated leader left its partition without a leader for 1.4 s. Round trips took 200 ms, so raft gave up the transfer and accepted proposals while the campaign was in transit. The candidate deposed the leader, and lost with its shorter log. | The leader proposes nothing for four ticks after it has requested the campaign. The vote timeout is at least two measured round trips. |
| A new leader flushed the inherited memtables at once. Its output rose from 17 to 82 MB/s. | Background work yielded while commits took twice their recent mean; [that was removed](#a-node-returns-to-two-survivors-at-their-limit). A second upload no longer removes the pacing. |
| A node with latencies of 100 to 500 ms kept its partitions for 4 s. Its utilization was 69 to 82%, around the 75% that a backlog required, and a planned transfer to it had suspended the check for 2.5 s. | A backlog requires 60%. Only an unplanned election suspends the check. |

Failed requests at 36,000 commits/s, in alternating runs of 68 s with three pauses each:

| Build | Runs |
| --- | --- |
| Before | 5,286; 730; 0 |
| Only slow nodes inherit less, and background work yields for at most 3.5 s | 2,100; 485 |
| All changes, and a slow node's surcharge never falls quickly | 0; 0 |

These runs show no gain of a single change. The simulation reproduces the failed transfer (`TestSaturatedLeaderHandsOverInOneTerm`).

## Rounds

Rounds were paced only above 2,000 submissions/s per node, and at most 1.5 ms apart. At 130,000 commits/s, each of 100 nodes has 1,560.
Both limits were switched every 5 s within one run on 24 VMs of 2 cores. Cells have the p50 and the p99 of the median second, in ms.

| Commits/s per node | As before | Paced from 300/s | Up to 6 ms apart | Both |
| --- | --- | --- | --- | --- |
| 1,300 | 10.0/41 | 8.9/37 | 9.8/46 | 9.0/33 |
| The same with a zone down | 16.3/110 | 12.0/66 | 16.5/104 | 12.2/67 |
| 2,000 | 14.0/65 | 13.5/65 | 12.5/58 | 12.1/47 |

The fixed rate is gone: a node paces whenever more than one submission arrives per interval. On 5 VMs of 4 cores, up to 5 ms made no
difference beyond the noise.

## 100 VMs of 2 cores

Failed requests, including the 5 s in which 1,000 clients open their connections at the full rate. The runs used one set of VMs, in this order.

| Build | The loss of a zone at 130,000/s | 200,000/s without a fault |
| --- | --: | --: |
| `1b6b961` | 8 | 20,460 |
| An election excuses no node that was already saturated | 9,450 | 36,339 |
| `51fb73e` | 178,110 | |
| As the second row | 12,453 | 30,416 |

In each run, one to four VMs refused nearly all of them. The controller's log shows a cycle of about 10 s. A weak node is relieved, its commits become
fast, and it gets a partition every 0.5 s. The first report of the backlog comes 1.5 s later, when it already has three more than it can serve.
A slow or saturated node therefore now receives one leadership per 2.5 s.

The limit of a surcharge rose from 4/3 to 1.4 times the mean load. With 5 nodes, a receiver of a sixth partition has 1.25, which was within the
noise of the old limit less its hysteresis. One of 100 seeds with a slow CPU had failed 3 calls, as its last partition moved late.

## A node returns to two survivors at their limit

On one machine, 3 nodes of 4 cores at 60,000 commits/s failed 2.3 million requests through eight faults at `3e376d8`. Most failed while the node returned.
The survivors' live heap had grown from 400 to 870 MB, with entries for the disk cache, memtables and waiting requests. The collector's goal was 880, so it
ran 15 times a second. That lowered the throughput, which kept the requests waiting.

These runs have one kill and a restart 10 s later. They are in the order in which they ran, and the host's noise rose sharply at the end.

| Build | Failed requests | Steal time, core-seconds |
| --- | --: | --: |
| Rounds at most 1.5 ms apart | 298,844 | 0.5 |
| `--disk-cache=0` | 0 | 1.1 |
| Unchanged | 182,373 | 1.0 |
| A: the memory limit is at least 1.75 times the live heap | 91,025 | 4.5 |
| A, and rounds at most 1.5 ms apart | 78,762 | 5.9 |
| A and B: background work does not yield | 0 | 0.8 |
| `d85a9e7` | 5,515 | 18 |
| A and C: a congested node does not fill its disk cache | 11,309 | 20 |
| A, B and C, alternating with the next row (kept) | 268,877; 151,442 | 285; 171 |
| A and C | 525,573; 360,040 | 265; 177 |

Yielding (`5475de5`) lost all three comparisons. It paused every paced job for up to 8 s, and so only postponed the work to a time when the node had
no more capacity and less memory. Omitting optional work helps, and postponing necessary work does not.

## Wrong guesses

- **That a slow node should keep its surcharge.** It then stayed relieved for a minute after its cause had ended, and the simulation's p99
  did not return within 1.5 times the healthy one. Removed.
- **That displaced leaders explain a high healthy p99.** Periods with 125,000 segments/s had a median of 11 to 14 ms, and the start of the same
  run had 21 ms with 100,000. Steal time explains it better, so nothing returns leaders to their homes.

## On 5 VMs with these changes

One kill, alternating on the same VMs:

| Build | Failed requests | Healthy p50/p99 |
| --- | --- | --- |
| `51fb73e` | 15,880; 55,184; 79,502 | 8.4/30; 9.9/34; 10.2/224 |
| `ec72995` | 0; 0; 0 | 10.1/37; 11.6/41; 16.4/80 |

With one fault per minute, `3e376d8` failed 4 Go requests in the 18 minutes after which we stopped it for a newer build. `38ba305` then failed 5,523
in 30 minutes. Their overall p99 was 166 and 322 ms. So either the VMs had become slower, or yielding did help where the network is the limit. One run each
cannot tell.

## Left

In the worst fault of that run, one follower won all four partitions that it shared with the other follower. The order of succession gives way to a longer
log, and a busy follower's is shorter. [The simulation later confirmed that](bug-one-follower-wins-all-elections.md). Each transfer away then took 0.2 to 0.9 s.

The healthy p99 on these VMs is about 20% above that of `51fb73e`.

A kill beside a node with half of its CPU leaves the simulated cluster no spare capacity. 8 of 120 seeds fail up to 34 of 71,000 calls.

With 4 to 6 cores of steal time on one machine, alternating runs of `fleet` for 20 s had a p99 of 42, 39 and 17 ms at `93d1a3b`, against 18, 14 and 15 at
`51fb73e`. The send delay of 1.7 to 3.0 ms makes all six invalid, but they suggest that the newer build suffers more from a busy host.
