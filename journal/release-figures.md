# The figures of release 0.5.0

## The release

*New* is `9eb3a0ba`, *old* is `b9f5e58` (0.4.0), and *baseline* is `24f8488`. All have the new load generator and [the same method](../docs/benchmarks.md). The zone runs had one otherwise idle VM of 32 AMD EPYC cores, and the others a second one.
Each had 48 GiB of its memory written once beforehand. Times are in ms, and steal time is in cores. **A run with a send delay p99 of 1 or more does not count.** No run had a violation, and every run that was started is listed.
The nodes' metrics were sampled every 2 to 5 s. *Age* is that of the oldest unflushed commit, as the maximum in each third of a run.

### Zones, in their order

No request failed. The emulated network was late by a p99 of at most 0.24. The last run was shortened for lack of time. Cells with three parts have Go, Python and TypeScript.

| Run | Go p50/p99/p99.9 | Python | TypeScript | Worst 10 s | Windows at 10 or more | Tail read p99 | Send delay | Steal | Sync | CPU per commit, us | MiB | Age, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| new, 180 s | 6.11/8.10/15.3 | 6.37/8.32/15.6 | 6.34/8.58/15.4 | 9.73; 10.1; 11.1 | 0; 1; 1 | 5.15; 5.15; 5.50 | 0.36; 0.62; 0.88 | 0.03 | 2.48 | 166 | 2,063 | 12, 11, 12 |
| old, 180 s | 7.42/10.9/18.1 | 7.55/10.3/17.8 | 7.49/10.6/18.9 | 12.2; 12.3; 12.4 | 18; 12; 13 | 10.9; 10.1; 10.2 | 0.55; 0.61; 0.80 | 0.01 | 2.49 | 112 | 1,424 | 12, 12, 13 |
| new, 180 s | 6.02/8.45/14.7 | 6.21/8.45/14.9 | 6.18/8.70/14.6 | 11.2; 11.1; 11.3 | 2; 1; 3 | 5.63; 5.38; 5.63 | 0.36; 0.58; 0.82 | 0.01 | 2.45 | 156 | 2,022 | 12, 12, 12 |
| old, 180 s | 7.42/10.8/17.8 | 7.55/10.1/16.5 | 7.49/10.2/16.6 | 11.5; 12.2; 12.4 | 17; 8; 11 | 10.7; 9.92; 10.1 | 0.53; 0.58; 0.77 | 0.01 | 2.49 | 113 | 1,426 | 12, 12, 12 |
| new, 180 s | 6.05/8.03/15.6 | 6.30/7.90/11.9 | 6.24/8.06/12.0 | 9.28; 8.70; 8.96 | 0; 0; 0 | 5.15; 4.74; 4.90 | 0.36; 0.59; 0.78 | 0.01 | 2.47 | 163 | 1,990 | 11, 12, 12 |
| new, TLS, 180 s | 6.24/9.22/17.8 | 6.53/9.15/14.9 | 6.46/9.34/16.1 | 10.9; 10.2; 11.4 | 3; 2; 7 | 6.14; 5.86; 5.95 | 0.40; 0.68; 0.90 | 0.03 | 2.49 | 177 | 2,048 | 11, 12, 12 |
| old, 85 s | 7.30/10.9/21.4 | 7.36/9.98/19.3 | 7.36/9.92/17.4 | 13.2; 12.0; 10.4 | 9; 4; 3 of 9 | 10.8; 9.66; 9.86 | 0.48; 0.54; 0.75 | 0.01 | 2.49 | 104 | 1,244 | 13, 11, 12 |

### Loopback

Three rounds each ran the first twelve rows in order, and cells list the rounds. `fleet` and `sidebar` ran for 12 s, `streams` and the rate of 180,000 for 10 s, and the peers for 8 s. The age was at most 12 s,
but only the run of 180 s is long enough to show that it does not grow (12, 12, 12). PostgreSQL's generator does not report its send delay.

| Run | p50 | p99 | p99.9 | Tail read or delivery p99 | Send delay | Steal | Sync | CPU per commit, us | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| new, 30,000 | 1.81, 1.86, 1.80 | 3.86, 4.26, 4.08 | 9.4, 11, 9.5 | 3.2, 3.5, 3.2 | 0.44, 0.45, 0.39 | 0.03, 0.01, 0.02 | 0.4 | 193, 196, 191 | 1,606 |
| old, 30,000 | 2.18, 2.40, 2.29 | 4.51, 5.25, 6.05 | 13, 12, 10 | 4.6, 5.3, 6.0 | 0.39, 0.43, 0.42 | 0.04, 0.03, 0.08 | 0.4 | 153, 160, 155 | 1,176 |
| baseline, 30,000 | 2.66, 3.57, 2.77 | 36.1, 41.7, 42.2 | 58, 62, 77 | 46, 51, 52 | 1.32, 1.70, 1.34 | 0.12, 0.14, 0.05 | 0.4 to 0.5 | 288, 303, 288 | 1,250 |
| new, 60,000 | 3.02, 3.09, 2.82 | 9.92, 11.0, 8.26 | 24, 33, 21 | 7.9, 9.5, 6.6 | 0.35, 0.40, 0.33 | 0.07, 0.04, 0.02 | 0.5 | 119, 121, 117 | 2,434 |
| old, 60,000 | 3.14, 3.65, 3.10 | 16.5, 24.1, 15.1 | 35, 49, 35 | 15, 22, 14 | 0.72, 1.14, 0.77 | 0.09, 0.36, 0.03 | 0.5 to 0.7 | 109, 113, 109 | 1,260 |
| new, 100,000 | 5.31, 5.95, 4.96 | 30.3, 43.8, 31.4 | 58, 67, 70 | 28, 42, 29 | 1.94, 1.72, 1.54 | 0.09, 0.12, 0.03 | 0.7 to 0.8 | 88, 89, 88 | 2,915 |
| old, 100,000 | 144, 557, 28.5 | 1,122, failed, 336 | 1,270, failed, 404 | 1,090, failed, 320 | 3.06, 3.10, 2.00 | 0.17, 0.27, 0.13 | 0.9 to 1.2 | 84, 90, 87 | 1,337 |
| `streams`, 200,000 | 4.32, 5.31, 5.34 | 10.7, 12.8, 11.7 | 19, 22, 21 | 12.4, 14.0, 12.8 | 0.69, 0.83, 0.83 | 0.03, 0.12, 0.20 | 0.5 to 0.6 | 43 | 1,650 |
| `streams`, 400,000 | 11.8, 15.0, 12.2 | 37.1, 53.5, 36.9 | 60, 86, 58 | 37, 54, 37 | 3.20, 4.19, 3.58 | 0.05, 0.01, 0.04 | 0.7 | 22 | 2,366 |
| NATS, 20,000 | 7.94, 7.68, 7.78 | 16.9, 16.9, 15.4 | 21, 23, 19 | 17, 17, 15 | 3.14, 2.45, 2.40 | 0.01 | | | |
| PostgreSQL, 10,000 | 2.31, 2.15, 2.20 | 6.36, 4.23, 4.56 | 13, 14, 8.4 | | | 0.00 | | | |
| PostgreSQL, 15,000 | 7.66, 6.08, 4.79 | 427, 35.8, 36.7 | 570, 57, 59 | | | 0.00 | | | |
| new, 30,000, 180 s | 1.84 | 4.29 | 11 | 3.8 | 0.46 | 0.03 | 0.4 | 204 | 2,021 |
| new, 180,000 | 1,200 | Failed | Failed | Failed | 36.9 | 0.05 | 1.2 | 64 | 3,341 |
| `sidebar`, 30,000 | 2.42 | 5.92 | 13 | 4.7; lists 4.6 | 0.39 | 0.02 | 0.4 | 227 | 1,554 |
| `streams-browsers`, 100,000 | 5.79 | 23.7 | 46 | 39 | 3.76 | 0.42 | 0.7 | 101 | 1,482 |

- Two runs had errors. The old version's second run at 100,000 had 36,307 refusals and 2,922 `outcome_unknown`. The run at 180,000 completed 139,105/s, with 337,744 refusals and 9 `outcome_unknown`.
- At 60,000, the new version's worst window had a p99 of 17, 19 and 15, so that rate does not hold 10 ms in every window. A run of 12 s has one window of 10 s and one of 2 s.
- The baseline's SDK needed an unused option `DisableGateways`, and its generator a list without an order, which only `sidebar` uses.
- There was no time for `streams-fan-out`, or for faults at 60,000 commits/s.

### Faults

[performance.md](../docs/performance.md#faults-at-peak-load) has the figures of the Go clients. On 5 nodes of 1 core, the send delay was 0.61 and the steal time 0.05. Of the 7 failed requests, 2 had `outcome_unknown`, and their cause was not examined.
On 3 nodes of 4 cores, those were 0.41 and 0.03. Python and TypeScript had no failed request, and TypeScript's send delay was 1.01 and 1.06. Memory and backlog were not sampled reliably through the faults.

`git show 9eb3a0ba:docs/performance.md` has the figures of earlier builds that the page no longer lists.

## Earlier series

The [last of them](#the-last-series) is of `45617bf4`. The next two sections have all runs of two earlier series, in their order. Each series had an otherwise idle VM of 32 AMD EPYC cores with its virtual disk, and 48 GiB prefaulted.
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

The first series also had one run of `benchmarks/faults`, with a send delay of 0.56 and a steal time of 0.06.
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

## The last series

*New* is now `45617bf4`. The machine and the method are the same, and the rows are in their order, except that the loopback runs followed the first zone run. No run had an error or a violation.
From the second run of 180 s on, the host was busy, and the emulated network was late by a p99 of 0.5 to 0.9 instead of at most 0.2.

| Run | SDK | p50/p99/p99.9 | Worst 10 s | Windows with p99 of 10 or more | Tail read p50/p99 | Send delay p99 | Steal | Sync | CPU per commit, us |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old, 30 s | Go | 7.68/18.3/35.6 | 21.5 | 3/3 | 7.62/18.2 | 0.59 | 0.02 | 2.66 | 108 |
| - | Python | 7.78/17.9/37.9 | 22.3 | 3/3 | 7.65/19.3 | 0.77 | - | - | - |
| - | TypeScript | 7.81/17.8/24.1 | 19.7 | 3/3 | 7.58/16.8 | 0.98 | - | - | - |
| new, 180 s | Go | 6.53/9.34/18 | 11.1 | 2/18 | 3.62/6.18 | 0.38 | 0.06 | 2.56 | 160 |
| - | Python | 6.85/9.73/20 | 11.0 | 6/18 | 3.81/6.56 | 0.73 | - | - | - |
| - | TypeScript | 6.78/10.1/20.2 | 12.5 | 10/18 | 3.71/6.24 | 1.03 | - | - | - |
| old, 30 s | Go | 7.36/10.4/16 | 10.8 | 3/3 | 7.3/10.3 | 0.48 | 0.01 | 2.51 | 111 |
| - | Python | 7.46/10.0/15.4 | 11.1 | 2/3 | 7.39/9.28 | 0.66 | - | - | - |
| - | TypeScript | 7.46/10.1/17.2 | 10.6 | 2/3 | 7.3/10.0 | 0.88 | - | - | - |
| new, TLS, 40 s | Go | 6.75/10.2/17.3 | 11.3 | 2/4 | 3.79/6.75 | 0.44 | 0.06 | Not sampled | Not sampled |
| - | Python | 7.1/10.0/14.8 | 10.8 | 2/4 | 4.03/6.56 | 0.77 | - | - | - |
| - | TypeScript | 7.07/10.8/15.6 | 11.8 | 3/4 | 3.94/6.82 | 0.99 | - | - | - |
| new, 180 s | Go | 8.32/18.9/33.8 | 23.3 | 13/18 | 4.8/13.8 | 1.34 | 1.38 | 2.85 | 167 |
| - | Python | 8.9/18.4/27.3 | 22.8 | 16/18 | 5.22/13.6 | 1.79 | - | - | - |
| - | TypeScript | 8.77/18.6/29.4 | 23.7 | 15/18 | 4.96/12.4 | 1.94 | - | - | - |
| old, 30 s | Go | 11.2/23.9/40.2 | 25.7 | 3/3 | 11.1/23.2 | 2.06 | 1.57 | 3.29 | 159 |
| - | Python | 11.5/21.6/28 | 22.0 | 3/3 | 11.3/21 | 2.35 | - | - | - |
| - | TypeScript | 11.5/21.6/35.1 | 22.4 | 3/3 | 11.2/21.1 | 2.77 | - | - | - |
| new, 180 s | Go | 7.97/17/35.6 | 26.6 | 18/18 | 4.7/12.4 | 0.88 | 0.70 | 2.80 | 185 |
| - | Python | 8.7/16.5/28.3 | 22.9 | 18/18 | 5.25/11.5 | 1.38 | - | - | - |
| - | TypeScript | 8.51/16/28.9 | 25.7 | 18/18 | 4.99/11.1 | 1.62 | - | - | - |

**Every run misses a p99 under 10 in every 10 s.** The oldest unflushed commit, sampled every 15 s, was at most 12 s old and did not grow. The old version's first run had a high tail without steal time, and the cause was not examined.
On a quiet host the new version took about 45% more CPU per commit, but its runs were six times as long, so they include more compaction.

These are single runs of `fleet` on loopback, of 12 s. The memory is the largest peak of a node, about 17 s after its start.

| System | Offered/s | Commit p50/p99/p99.9 | Tail read p99 | Send delay p99 | Steal | Sync | CPU per commit, us | Resident MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | 30,000 | 2.16/4.93/15 | 5.06 | 0.39 | 0.02 | 0.40 | 155 | 1,102 |
| new | 30,000 | 2.02/4.7/19.7 | 3.68 | 0.41 | 0.01 | 0.37 | 186 | 1,446 |
| `3728e5f9`, with its own generator | 30,000 | 2.1/4.19/8.38 | 3.34 | 0.42 | 0.01 | 0.40 | 180 | 1,068 |
| new | 100,000 | 4.61/32.1/54 | 31.7 | 2.21 | 0.01 | 0.66 | 92 | 2,815 |

The new version takes 20% more CPU per commit than the old one. Single runs cannot tell its 3% over `3728e5f9` from noise.
`fleet` at 50,000/s, `streams`, `sidebar`, the fault benchmark and PostgreSQL were not run with this build.

## Faults at `810ae322`

Two runs of 5 nodes of 1 core, on two VMs, with no violation. The first omitted the writing of the memory beforehand. It had a healthy p50 of 20 and a p99 of 148, and 8,467 failed
requests, all in the rolling restart. The second wrote 40 GiB first, and had 5.5, 49 and none. The heap now grows further, so page faults are the suspect, but a slower host is not ruled out.
