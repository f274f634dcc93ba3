# Slow nodes

Between VMs, one leader in five often had twice the p99 of the others, and so set the cluster's.

## What to measure, and who decides

| Option | Verdict |
| --- | --- |
| The commit latency of each leader | Not built. It ends when the node stops leading, so only a trial could show a recovery. |
| Round trips, sync time and timer delay, sampled about 25 times a second | Chosen. Timestamps ride on existing frames; only two followers exchange more, 5 frames a second instead of 1. |
| Each leader decides for itself | Not built. It needs no controller, but nothing bounds the number of slow nodes, and balancing must know anyway. |
| The controller decides and stores the reason in the map | Chosen. A new controller leader moves nothing back. |

## What VMs showed

5 VMs of 4 cores at 30,000 commits/s. Healthy medians were 2.2 to 5.5 ms for the round trip and 1.1 to 5 ms for a sync. The
p90 of the timer delay was 0.4 to 2.2 ms, and 4 to 7 ms beside four busy loops.

| First version | Observation | Change |
| --- | --- | --- |
| The least loaded replica takes over | Twice that was the slowest healthy VM, which then became slow too. Those seconds had a p99 of 60 to 125 ms, worse than the 5 ms of delay. | Load is weighed by latency |
| One margin for all latencies, exceeded without interruption | Busy loops were not detected in 30 s | A margin for each, and a counter that goes up and down |
| The typical value includes slow nodes | Beside one slow node, a second was found after 22 s | They are excluded |
| Recovery after 10 s | A node with half its CPU looked healthy as a follower, led again after 13 s and was slow 7 s later | A minute for the CPU |
| Balancing sees the moved leaderships | On 30 saturated VMs it copied replicas, and more nodes became slow. The p99 rose from 70 to 300 ms. | Such copies are refused, and limits double in saturation |
| The median has only its factor | In the simulation, equal CPU quotas give two modes, and the median jumps between them | It must also exceed the typical p90 |

A slow node is not a problem in `status`. The cluster has already compensated, and scripts that wait for a healthy cluster
must not hang on unequal machines.

## Result

p99 in ms of 10-second windows, one run each on the same VMs. The floor's p99 was 25 ms before these runs and 92 between them.

| | Healthy | 5 ms of delay: first 10 s; later | Four busy loops: first 10 s; later |
| --- | --- | --- | --- |
| `73c4f65` | 19, 19 | 23; 24 | 28; 37 |
| `da46061` | 17, 25, 26; 36 at the start | 32; 23, 20 | 41; 20, 17 |
| `da46061`, busy loops on another node | 16, 15 | | 31; 23, 24 |

Each node was marked after 6 to 8 s. In the last row, four seconds with 22 to 40 ms set the figures, and the others had
13 to 20. One VM was near the limits without any fault. It was marked twice in 2 minutes, for 15 and 60 s.

## Fewer leaders

A temporary build marked the slowest VMs by hand, for 12 s at a time. Median of the seconds' p99 in ms:

| Leading nodes | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| 5 | 16 | 22 | 15 |
| 4 | 18 | 25 | 16 |
| 3 | 16 | 24 | 29 |
| 2 | 18 | 21 | About 600, with refused commits |

Fewer leaders did not win, and two had no reserve. So all nodes lead unless they are slow. In an earlier attempt, a VM that
had been fast degraded just before it got two leaderships, and commits timed out: a fixed choice of leaders is unsafe.
