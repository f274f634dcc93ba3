# What the restructuring and the exclusions cost

All runs used one machine of 32 cores, loopback and the real disk. Latencies are in ms. They are too short for headline figures.

## `fleet` on 3 nodes of 4 cores

Three alternating runs of 22 s, with syncs of 0.4 to 0.6 ms:

| Commits/s | Build | p50 | p99 | CPU per commit, us |
| --: | --- | --- | --- | --- |
| 30,000 | `b9f5e58` | 2.16, 2.08, 2.18 | 9.2, 4.2, 4.8 | 166, 154, 156 |
| 30,000 | `a96af37` | 2.19, 2.13, 2.21 | 4.5, 4.2, 4.5 | 164, 163, 162 |
| 60,000 | `b9f5e58` | 3.55, 2.86, 3.06 | 28.7, 13.9, 13.8 | 113, 108, 110 |
| 60,000 | `a96af37` | 3.10, 2.96, 17.2 | 13.0, 9.7, 83.5 | 110, 110, 112 |

The last run had 9 cores of steal time, and does not count. Results now leave the event loop through a queue, and a commit takes 1.73
instead of 1.58 context switches at 30,000/s. A repetition at `1754898` had 1.4 to 17 cores of steal time, so its latencies show nothing:
p99 was 32, 10.8 and 8.0, against 191, 16 and 8.8. CPU per commit was 145 to 156 us, against 147 to 149.

## Faults at 30,000 commits/s, on 5 nodes of 1 core

At `e5ec432`, each of the eight faults ran once, for 10 s, without a failed request or a violation. At `1754898`, three runs with a kill and a
rolling restart had none either. `b9f5e58` failed 374,005 requests in one of its three, which had the most steal time. Five of these six runs
had a send delay above 1 ms.

## New simulation seeds

At `e4242c3`, 3 of the 3,334 seeds from 6001667 failed. The 1,667 before them exceeded the run's timeout, without a result.

| Seed | Failure | What is known |
| --- | --- | --- |
| 6001967 | An object holds a removed message after an erase deadline of 10 s | Not diagnosed. Release 0.4.0 had two such failures in 5,000 seeds. |
| 6002627 | A partition has no leader | One node stops receiving frames, and 0.2 s later another retires its rolled-back disk. Probably `loseTwoDisks` has isolated the first, and waits for commits that cannot succeed. |
| 6004362 | Status keeps `abandoned_log` | A node with a rolled-back disk kept its log for an operator, as `ClassifyFailure` requires after an unverified quorum start. The run has no operator who removes it. |

One scripted seed showed that two idle followers excluded each other every 6 s, which stopped their partition when the leader died in a store
outage. A replica now queries a silent voter before it excludes it.
