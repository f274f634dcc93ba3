# The rate per node on 30 machines

## The question

Does a node of a cluster of 30 carry at least 0.8 of the rate of `fleet` and `streams` that it carries in a cluster of 3, also through the loss of a zone?
One machine cannot answer that. Three nodes of 4 cores and their load generator fill its 32 cores, and processes that share cores and loopback hide the cost of
more peers and smaller batches.

The smallest setup has 30 VMs of 4 cores for the nodes, 20 of 8 cores for the load, and 5 of 6 cores for the store. The same 30 VMs form first ten independent
clusters of 3 and then one of 30, at the same rates per node. Both sizes so have the same processors, generators and stores.

## Method

The build is `b8981ebf`, and the commands are those of [separate machines](../docs/benchmarks.md#separate-machines). Each cluster has three zones, and 1,040 clients for `fleet` or 160 for
`streams`. It runs the rates in ascending order, each for 15 or 20 s after a warm-up of 6 s, with timeouts of 2 s. Every figure is from one run, and none had a wrong answer.

**No run is valid for latency.** The send delay had a p99 of 9 to 226 ms on 30 nodes. The nodes' VMs had a mean steal time of 9 to 23%, and four had 57 to 66% in one run. The network is a
tunnel on the VMs' own cores, with a round trip of 2 ms when idle and 3 to 34 under load. A sync took 0.5 to 2.4 ms. A node's process took only about one of its four cores.

## Results

Rates are per node and second. Failures include the warm-up, and those of 3 nodes are the sum of all ten clusters. Their p99 is that of the best and the worst cluster, in ms.

| Workload | Offered | Completed on 3; on 30 | Node CPU per commit on 3; on 30, us | Failed on 3 (clusters) | Failed on 30 | p99 on 3 | p99 on 30 |
| --- | --: | --- | --- | --- | --: | --- | --- |
| `fleet` | 3,000 | 2,999; 2,952 | 292; 272 | 0 | 0 | 12 to 118 | 150 |
| | 5,000 | 4,973; 4,875 | 195; 188 | 0 | 489 | 18 to 203 | 295 |
| | 7,000 | 6,997; 6,311 | 148; 150 | 1,631 (1) | 95,670 | 56 to 1,311 | Failed |
| | 10,000 | 9,873; 8,851 | 121; 119 | 30,277 (4) | 153,188 | 68 to failed | Failed |
| | 14,000 | 13,248; 11,714 | 106; 110 | 337,069 (8) | 845,386 | 102 to failed | Failed |
| `streams` | 15,000 | 14,965; 14,670 | 72; 65 | 0 | 0 | 21 to 289 | 301 |
| | 30,000 | 29,854; 29,644 | 42; 39 | 0 | 316 | 31 to 436 | 436 |
| | 50,000 | 49,828; 49,067 | 30; 30 | 0 | 285,951 | 56 to 606 | 631 |
| | 67,000 | 66,303; 62,853 | 25; 27 | 31,342 (1) | 553,574 | 128 to failed | Failed |

- **The CPU time per commit does not grow with the cluster.** On 30 nodes it is 0.90 to 1.08 of that on 3.
- At the highest offered rate, a node of 30 completes **0.88** of a node of 3 for `fleet`, and **0.95** for `streams`. That is 351,000 commits/s and 1.89 million deltas/s. These ratios are upper bounds,
  because several small clusters were not saturated.
- **Without a failed request, the target of 0.8 is missed.** For `fleet`, 30 nodes carried 3,000 per node, all ten small clusters 5,000, and six of them 10,000. For `streams` that is 15,000 against 50,000 for all ten.
  The steps are coarse, and the next ones failed only 489 and 316 requests. **Two million deltas/s with slack are not shown.**

The likely limit is the slowest VM, because each client of the large cluster depends on all 30. The balancer left one leadership on each of the four VMs with the most steal time, but they remain followers.
At 7,000, one saturated load VM had 76% of the failures. Machines of equal speed would separate that from a cost of the cluster's size, and were not available.

## The loss of a zone

All nodes of one zone get SIGKILL 6 s into a run of 20 s. Rates are per node before the loss.

| Workload | Offered | Completed on 3; on 30 | Failed on 3 (clusters) | Failed on 30 | Longest commit on 3; on 30, ms |
| --- | --: | --- | --- | --: | --- |
| `fleet` | 5,000 | 4,973; 4,736 | 10,993 (2) | **36,808** | 80 to timeout; timeout |
| `streams` | 15,000 | 14,958; 14,870 | 0 | 0 | 103 to 634; 1,370 |

The ratios are 0.95 and 0.99. The failures of `fleet` on 30 nodes are 0.8% of its requests, and 99% of them are refusals for overload. They continued until the end of the run, so they do not come from the elections.
Three survivors had 50 to 60% steal time, and still led 3 to 6 partitions each. Which nodes refused was not recorded.
