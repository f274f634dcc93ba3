# Measuring a collapse

## Problem

At `51fb73e`, one killed node failed a tenth of all commits at peak load, and the failures outlasted the fault. No benchmark ran long
enough to see it, and in the simulation work took no time, so no node could be saturated.

## The benchmark

| Question | Choice | Rejected |
| --- | --- | --- |
| Dropping a node's packets | One network namespace per node on a bridge; the fault removes the port | A proxy costs CPU on the healthy path. `--test-faults` blocks only peers. The test kernel has no netem. |
| Measuring an old version | Copy today's generator into its tree | Its own generator has no times or errors by second; today's binary would have today's SDK |
| Python and TypeScript | Workers print one line per request, and Go builds the report | Three implementations of the histogram |
| Verifying 54 million commits | Read back a sample, and compare sums of `next_index` over 256 groups of sessions | Each process would read about 80 GB. A list alone does not suffice: it has no `next_index`. |

One run each on 32 shared cores, 57 s, with the fault held for 15 s. `e809890` has no concurrency limit, but the old placement and SDKs.

| Failed requests (steal time in core-seconds) | `51fb73e` | `e809890` |
| --- | --- | --- |
| 5 nodes of 1 core, 30,000/s, kill, loopback | 338,198, of which 40% before the fault (235) | 2 (11) |
| The same, power loss, bridge | 125,038 (1) | 1,243 (2) |
| 3 nodes of 4 cores, 60,000/s, kill | 141,768 (128) | 0 (39) |

The three runs with little steal time had a send delay under 0.7 ms at p99; the others had 3 to 11 ms, so their latencies do not count.
The bridge had no visible cost: `e809890` had a healthy p50 and p99 of 4.0 and 30.6 ms on it, and 4.3 and 35.3 ms on loopback.
A survivor's CPU time says little on one core: it rose by 3 to 4% while its share of the requests rose by 42 to 73%.

The first version verified with the load's timeout of 2 s and 256 reads per process, and timed out. Verification now has the default
timeout and divides its concurrency among the processes.

## The simulation

Each process has one core. A packet costs 12 us plus 30 ns per byte on each side, and an admitted request 45 us. These are estimates, not a fit.
One simulated commit stands for ten, with ten times the cost, so a scenario of 22 s takes about 5 s of CPU. Nodes and the admission
queue are the product's. The server's sockets and the SDK cannot run in virtual time and are modeled, so an amplification inside a real SDK is not covered.

With the nodes of `51fb73e`, its concurrency limit in place of the queue, and retries of refusals after 10 ms with exponential backoff
(without its SDK's probes and shedding), seeds 1 to 3:

| Disturbance | Result |
| --- | --- |
| Kill | 11 to 17% of all commits fail. In seed 1, three nodes lead everything 10 s after the return, and half of the commits still fail. |
| Pause | 22 to 26% |
| Half of the CPU | 21 to 22% |
| Twice the rate for 1 s | None |
| Three times the rate | Goodput is 54 to 66% of the normal rate |

On its first day the model found a defect that the real runs had not isolated. A follower that resumes from a pause answers all
heartbeats of the pause at once, and raft repeats its probe, with all entries, for each response: one append was sent 27 times.
That stalled the surviving leaders, and 4 of 6 seeds failed 191 to 4,459 commits. With one append per index, follower and tick, none of 12 seeds did.
My first guess, that the resumed node announced its stale leaderships to the clients, was wrong.

## Against release `51fb73e`

On five VMs of 4 cores, one node is killed and restarted in a run of 55 s. The builds alternate, and each value is one run:

| Build | Failed requests | Longest commit | Healthy p50 | Healthy p99 |
| --- | --- | --- | --- | --- |
| `95081dc` | 0; 0 | 321; 241 | 12.4; 12.0 | 51; 50 |
| Release `51fb73e` | 143,621; 146,696; 179,908 | | 12.4; 10.6; 10.4 | 46; 33; 41 |

On 100 VMs of 2 cores at 130,000 commits/s, the loss of a zone failed 19,522 requests with `12e386d` and 146,452 with `51fb73e`.
At 30,000/s on such VMs, the p99 of the median client machine was 19 ms with `a440f32` and 17 with `51fb73e`.
