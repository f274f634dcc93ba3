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
