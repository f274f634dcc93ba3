# The figures of release 0.5.0

These are all runs of two series, in their order. Each series had an otherwise idle VM of 32 AMD EPYC cores with its virtual disk, and 48 GiB prefaulted.
*New* is `6299f376`, whose heap still [grew into spare memory](cpu-per-commit.md), and *old* is `b9f5e58`. All versions have the new load generator and
[the same method](../docs/benchmarks.md). Times are in ms, and steal time is in cores. **A row with a send delay of 1 or more does not count.** No qcommit run had an error or a violation.

## Emulated zones

`fleet` at 30,000/s. The emulated network was late by a p99 of at most 0.2. The flush backlog and the sync latency were not sampled, because the sampler was outside the nodes' network namespace.

| Run | SDK | p50/p99/p99.9 | Worst 10 s | Windows with p99 of 10 or more | Tail read p50/p99 | Send delay p99 | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| new, 180 s | Go | 6.72/11.0/20.4 | 12.4 | 17/18 | 3.76/7.55 | 0.78 | 0.12 |
| - | Python | 7.1/11.3/21.9 | 14.5 | 16/18 | 4.03/7.84 | 0.79 | - |
| - | TypeScript | 7.17/11.9/21.1 | 13.4 | 18/18 | 4.03/8.26 | 1.00 | - |
| old, 30 s | Go | 7.49/10.4/14.6 | 10.9 | 3/3 | 7.42/10.2 | 0.52 | 0.02 |
| - | Python | 7.81/10.6/14.7 | 11.0 | 3/3 | 7.71/10.3 | 0.64 | - |
| - | TypeScript | 7.94/11.5/16.2 | 11.9 | 3/3 | 7.74/11.6 | 1.10 | - |
| new, 180 s | Go | 6.4/10.5/18.7 | 13.5 | 7/18 | 3.52/7.07 | 0.62 | 0.01 |
| - | Python | 6.69/11.2/19.2 | 13.6 | 12/18 | 3.74/7.94 | 0.63 | - |
| - | TypeScript | 6.75/11.5/20.7 | 18.4 | 17/18 | 3.74/8.19 | 0.85 | - |
| old, 30 s | Go | 7.49/10.7/18.2 | 10.9 | 3/3 | 7.42/10.6 | 0.54 | 0.01 |
| - | Python | 7.78/10.5/18.4 | 11.3 | 3/3 | 7.68/10.3 | 0.60 | - |
| - | TypeScript | 7.87/12.2/16.6 | 12.9 | 3/3 | 7.74/11.6 | 1.06 | - |
| new, 180 s | Go | 6.66/13.5/29.8 | 31.0 | 15/18 | 3.71/9.41 | 0.96 | 0.15 |
| - | Python | 7.01/15.0/33.8 | 36.1 | 15/18 | 3.98/10.6 | 0.84 | - |
| - | TypeScript | 7.07/14.5/32.1 | 34.3 | 16/18 | 3.95/10.4 | 1.33 | - |
| old, 30 s | Go | 7.52/10.4/14.1 | 10.4 | 3/3 | 7.46/10.2 | 0.53 | 0.01 |
| - | Python | 7.87/10.2/13.3 | 10.4 | 2/3 | 7.74/10.6 | 0.70 | - |
| - | TypeScript | 8.0/11.5/15.3 | 11.8 | 3/3 | 7.81/10.8 | 1.16 | - |
| new, TLS, 40 s | Go | 6.85/11.3/19.5 | 11.8 | 4/4 | 3.86/7.87 | 1.00 | 0.09 |
| - | Python | 7.23/10.4/20.1 | 12.3 | 3/4 | 4.19/9.02 | 0.80 | - |
| - | TypeScript | 7.33/11.4/18.6 | 12.4 | 4/4 | 4.19/8.32 | 1.07 | - |

The median fell by 0.9, and the tail read p99 by up to 3.5. **The commit p99 did not fall, and the p99.9 is higher.** The comparison favors the old version: its runs were a sixth as long, and
had less steal time than two of the new ones. But the new run with equally little steal time also missed 10 ms. So [the runs of 20 s](latency-tail.md#result) were too optimistic.

The first series also had one run of `benchmarks/faults`, with a send delay of 0.56 and a steal time of 0.06. [performance.md](../docs/performance.md#faults-at-peak-load) has its results.
Its healthy p99 of 42 is far above the 9.0 of [an earlier run](credits.md#faults) on a tmpfs and loopback. The cause was not examined.

## Loopback

Syncs took 0.4 to 1.1, rising with the rate. The oldest unflushed commit was at most 10 s old in every qcommit run, but runs this short cannot show a slowly growing backlog.

| Workload | System | Offered/s | Seconds | Commit p50/p99/p99.9 | Tail read or delivery p99 | Send delay p99 | Steal | CPU per commit, us |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fleet | new | 50,000 | 18 | 3.46/13.6/23.9 | 10.1 | 1.28 | 0.49 | 132 |
| fleet | old | 50,000 | 18 | 3.04/10.8/40.7 | 10.6 | 0.96 | 0.31 | 121 |
| fleet | new | 100,000 | 15 | 7.58/85/143 | 92.7 | 5.76 | 0.25 | 87 |
| fleet | old | 100,000 | 10 | 111/905/1057 | 872 | 5.5 | 0.56 | 87 |
| streams | new | 200,000 | 15 | 5.47/13.5/29.8 | 14.2 | 2.21 | 0.09 | 41 |
| streams | new | 400,000 | 10 | 13/49.4/77.3 | 49.2 | 9.6 | 0.04 | 21 |
| fleet | new | 30,000 | 10 | 2.01/3.86/10 | 3.2 | 0.41 | 0.01 | 175 |
| fleet | old | 30,000 | 10 | 2.01/4.45/16.3 | 4.51 | 0.39 | 0.01 | 147 |
| fleet | 24f8488 | 30,000 | 10 | 2.75/42.8/90.1 | 55.8 | 1.5 | 0.07 | 293 |
| append | PostgreSQL | 10,000 | 8 | 2.19/4.14/5.77 | - | Not reported | 0.00 | - |
| fleet | new | 50,000 | 18 | 2.86/7.42/23.4 | 6.21 | 0.83 | 0.11 | 129 |
| fleet | old | 50,000 | 18 | 2.78/12.3/32.5 | 11.7 | 0.76 | 0.12 | 119 |
| fleet | new | 100,000 | 15 | 5.73/36.9/53.5 | 34.8 | 4.86 | 0.12 | 86 |
| fleet | old | 100,000 | 10 | 9.22/444/498 | 418 | 3.33 | 0.70 | 84 |
| streams | new | 200,000 | 15 | 4.93/12.2/22.5 | 12.7 | 1.65 | 0.11 | 41 |
| streams | new | 400,000 | 10 | 10/33.8/56.6 | 33.8 | 6.24 | 0.02 | 22 |
| streams | NATS | 10,000 | 8 | 4.74/10.6/13.7 | 10.6 | 2.64 | 0.00 | - |
| streams | NATS | 50,000 | 8 | Did not start | - | - | - | - |
| fleet | new | 50,000 | 18 | 2.74/6.85/20.4 | 5.47 | 0.73 | 0.05 | 128 |
| fleet | old | 50,000 | 18 | 3.1/11.1/20.6 | 10.5 | 0.88 | 0.51 | 120 |
| fleet | new | 100,000 | 15 | 7.26/62.7/123 | 71.7 | 6.72 | 0.54 | 86 |
| fleet | old | 100,000 | 10 | 92.7/791/991 | 762 | 4.86 | 0.30 | 81 |
| streams | new | 200,000 | 15 | 5.09/12/23.3 | 12.5 | 1.81 | 0.29 | 40 |
| streams | new | 400,000 | 10 | 9.92/39.4/65.5 | 39.2 | 7.52 | 0.02 | 22 |
| streams | NATS | 20,000 | 8 | 8.1/19.5/28.7 | 19.6 | 3.3 | 0.01 | - |
| append | PostgreSQL | 15,000 | 8 | 6.25/407/570 | - | Not reported | 0.00 | - |
| fleet | new | 40,000 | 15 | 2.62/6.08/15 | 4.83 | 0.60 | 0.19 | 146 |

- At 100,000/s the old version acknowledged 94,000 to 98,000/s, and the new one all.
- The new version takes 19% more CPU per commit at 30,000/s, and 8% more at 50,000/s.
- NATS refused to create the streams once ("no suitable peers for placement, peer offline"), so its health check does not show that all peers have joined. That run was not repeated.
- The SDK of `24f8488` needed an unused option, `DisableGateways`, to compile with the load generator.
