# Spreading a lost node's load

## Problem

`51fb73e` had one partition per node. On 5 VMs of 4 cores under `fleet`, a kill gave one survivor twice its load. It was marked
as slow after 5 s and lost both partitions to a node that then had three, and that one followed 6 s later. In the end two nodes
led everything and two were idle.

Figures are p50/p99 in ms of 45 s runs with a kill at 20 s and a restart at 32 s, on one set of VMs.

## Layouts

| Layout | Healthy | p99 from 2 s after the kill | While the node returns | TCP segments/s per node |
| --- | --- | --- | --- | --- |
| One partition per node (`51fb73e`, with its other mechanisms) | 11.4/37 | 684 | 21,604 failures | 99,000 |
| Four per node with the same two followers, and a chain of transfers (kept) | 11.4/39 | 79 | 67 | 101,000 |
| Four per node with four different successors (`1109cc8`) | 15.4/67 | 102 | 197 | 107,000 |

Varied replica sets spread the load in the election itself, but a leader then sends each round to four followers instead of two.
That run also had a VM with 10 to 26% steal time, so the difference overstates the cost. Its first 10 s had a median of 12 to 19.
The chain took 0.4 to 1.5 s to turn 6, 6, 4, 4 partitions into 5 each.

Four times the partitions made 449 PUTs instead of 318 in a run. The median of `list`, which asks every partition, rose from 53 to 91 ms.
A cluster that started with five partitions split them into 20 within 21 s under this load, without a failed request, at 10.2/45.

Rejected on paper:

- Splitting the failed node's partition after the failure. A split waits for a flush, and partitions never merge.
- Letting the idle survivors forward for the busy one. It spreads the packets, but adds two hops to a fifth of the commits.

## One rule

The release moved leaderships in three places: each group returned to its target leader by itself, slow nodes lost all of theirs, and
the placement evened out sums of squares. Elections had two more rules, by sync latency and by alternation. Now the target
leader follows elections, the order of succession is a function of the map, and only the balancer requests transfers.

| Option for a node's capacity | Verdict |
| --- | --- |
| Load divided by utilization, always | Rejected on paper. Fixed overhead makes a node without leaderships look expensive, so it would get none. |
| The node's own cost only above 75%, and the median node's below | Chosen. It needs no state and no timer. |
| The busy share of the whole machine | Rejected on paper. Nodes that share a busy host would never balance. |

## Wrong guesses

- **That the process's CPU time is its utilization.** The VMs were 63% busy, of which the node had 25 points. The rest is the
  network, which grows with the load. The balancer saw 40% and moved a slow node's partitions to survivors that had no room.
- **That utilization grows with load.** Twice the load took a VM from 63 to 77%, because rounds get larger and not more frequent.
  A linear prediction errs on the safe side.
- **That a node's utilization shows its capacity.** In the simulation, a node with half of its CPU reported 100% and healthy ones 85%.
  It kept all its partitions, and 2 to 4% of the commits failed. On VMs, noise in that measure caused 50 transfers a minute. The chosen
  option of the table above was therefore replaced by the next section's.

## A backlog instead of utilization

All nodes have the cluster's mean cost. A busy node whose commits take twice as long as the median node's gets a surcharge.
The simulation's figures are for `TestSlowCPUAtPeakLoadFailsNoCommit` and `TestPauseAtPeakLoadFailsNoCommit`, and each row adds to the last.

| Change | Result |
| --- | --- |
| The surcharge rises in 4 s and falls in a minute | 9 of 10 seeds fail with a slow CPU, and 9 with a pause |
| No rise for 2.5 s after a gain of a leadership; a fast fall while the node is faster than the median | 4 of 8; none |
| A node with a backlog receives nothing | 4 of 8, with at most 112 failed commits instead of 370 |
| The rise grows with the logarithm of the latency; a transfer does not wait for two ticks | 1 of 8 |
| A slower rise near the threshold; no surcharge above 4/3 of the mean load | 1 of 8. On 100 VMs at 200,000/s, about 400 leader changes and other events in 34 s instead of 1,150. |
| Busy nodes report twice as often | 1 of 16 |
| A node with a backlog gives two leaderships at a time | 0 of 24; later 1 of 69, and 2 of 69 after a kill |
| A leader is not charged for the backlog of its only follower; the surcharge moves in 2 s instead of 3 | Those three seeds pass |

A slow node's pressure fell from 75 to 60%. On 5 VMs at 60%, emptying a mildly slow node had raised the median from 13 to 18 ms.

## On VMs

[docs/performance.md](../docs/performance.md) has the tables. Single faults in runs of a minute failed no request, against about
150,000 for one kill of the release. We took that for the answer, and it was not: 6 of 30 faults in a run of 30 minutes failed 3,509.
The healthy p99 of that run was already 100 ms instead of 50.

## Left

[saturated-nodes.md](saturated-nodes.md) has the causes of those failures.

- After several faults, leaders are often not at their homes, and a node sends to four followers instead of two. Segments per node rose from
  100,000/s to about 125,000. Nothing returns a balanced cycle of displaced partitions.
- With a node down, each commit needs both survivors. On 5 VMs the median rises from 12 to 20 ms although the load is even.
