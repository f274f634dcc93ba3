# What the fixes after 0.3.0 cost in speed

Each comparison has three alternating runs on an otherwise idle machine with 32 cores, over loopback. Latencies are in ms.

`benchmarks/local.sh --workload fleet --rate 30000 --duration 20s` shows no difference:

| Build | Median | p99 |
| --- | --- | --- |
| `bd29a1d` | 1.90, 1.85, 1.85 | 8.9, 4.4, 4.2 |
| Shortly before `3f2babe` | 1.85, 1.82, 1.89 | 5.1, 4.1, 4.3 |

With `--duration 40s`, after the checks of disk space, the copies of manifests and the overwriting of removed files:

| Build | Median | p99 |
| --- | --- | --- |
| `bd29a1d` | 1.98, 1.94, 1.90 | 10.5, 4.6, 4.4 |
| `41f68fc` | 1.98, 2.02, 1.88 | 5.1, 4.7, 4.3 |

`benchmarks/faults/run.sh --hold 10s --recovery 15s` sends 30,000 commits/s through eight faults. No run had a violation.

| Build | Failed requests | Healthy p99 | p99 in the rolling restart |
| --- | --- | --- | --- |
| `bd29a1d` | 0, 0, 2 | 147, 46, 44 | 225, 297, 285 |
| Shortly before `3f2babe` | 0, 0, 0 | 43, 44, 53 | 532, 795, 319 |

The first run of `bd29a1d` had 66 core-seconds of steal time. The rolling restart is slower in all three pairs; we have not found the cause.
The waits that the fixes add are in each bug's file, above all [the disk proof](bug-one-bad-disk-and-late-node-lose-commit.md).

Reading the code shows three new waits in a rolling restart. The PUT and the GET of the shutdown record each add one store call to the
time with only two voters. A leadership transfer also waits until its recipient has reported the current membership. None was measured alone.

With `--healthy 10s --faults kill,partition,lost-disk,rolling-restart`, no run had a failed request or a violation. The rolling restart is still slower:

| Build | Healthy p99 | p99 in the rolling restart |
| --- | --- | --- |
| `bd29a1d` | 74, 101, 66 | 216, 291, 214 |
| `7eec560` | 33, 74, 48 | 324, 354, 259 |

After the changes to the request queue, the throttle and the elections, `benchmarks/local.sh --workload fleet --rate 30000 --duration 40s` had no
error or violation. The p99 follows the steal time, so these runs cannot show a small cost.

| Build | Median | p99 | Steal time in core-seconds |
| --- | --- | --- | --- |
| `86bef85` | 2.80, 1.99, 2.45 | 35.3, 5.4, 21.0 | 70, 1, 51 |
| With those changes | 2.19, 2.18, 2.26 | 5.7, 20.2, 6.6 | 2, 55, 4 |
| `86bef85`, on a busier host | 38, 1.9, 6.5 | 860, 5.2, 43 | 390, 0, 187 |
| With the first half of the changes, on that host | 4.8, 17, 532 | 26, 8,782, 3,342 | 128, 565, 369 |
