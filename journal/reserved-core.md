# A core for the event loop

## Problem

After [threads-and-collections.md](threads-and-collections.md), `fleet` in emulated zones had a p50 of 6.5 ms and a p99 of 10.6 to 11.1 in its worst 10 s. A node used 1.5 of
its 4 cores, and its profile was flat. But its threads waited in run queues for 0.8 s per second (`/proc/PID/task/*/schedstat`), on an otherwise idle machine.

In a trace of the scheduler, a woken thread often went to a core on which another thread of the node ran, although a core was idle. The loop also changed its thread whenever it
yielded to a goroutine that it had woken. This VM's kernel boots with a nonstandard option, `sched_vcpu_pack`, whose effect was not examined. **The gain may be smaller on other kernels.**

## Method

The throwaway tracer of the earlier entries, with variants that took turns of 170 or 430 ms within one run. Only the rows of one table are comparable, and each table is one run. The load is 30,000 commits/s of
`fleet` on 3 nodes of 4 cores, on a VM of 32 AMD EPYC cores. Times are in ms, and steal time is in cores. Commits in their leader's mark phase are counted separately. The traced runs had only the Go SDK, and a smaller final verification.

## Decision

The loop is locked to a thread that has the process's last core to itself. This run had the real disk, 40 s and a steal time of 0.25.

| Variant | Commit p50/p90/p99 | Tail read p50/p99 | Iteration p50/p99 | In a mark phase: p50/p99 | Decision |
| --- | --- | --- | --- | --- | --- |
| Before | 6.67/7.79/10.2 | 3.71/7.11 | 0.09/0.44 | 12.1/31 | |
| **The loop has a core** | **6.33/7.38/9.30** | **3.45/6.01** | 0.06/0.26 | 8.8/15 | Kept |
| That, and 6 overlapping syncs 0.5 ms apart | 6.16/7.09/9.06 | 3.39/6.19 | 0.06/0.26 | 9.9/18 | Rejected: a quarter more syncs, and the bursts' p99 was 10.8 instead of 9.0 |
| The request poller has a core too | 6.23/7.15/9.17 | 3.37/6.43 | 0.06/0.26 | 8.7/17 | Rejected: it leaves two cores for most of the work |

On a busy machine with tmpfs, the median fell from 6.48 to 6.12, and to 6.32 with the locked thread alone. A mark phase has only three cores, and took a median of 41 in the table's run, against 23 to 29 in runs without a reservation. Of the commits that met one, 38% exceeded 10 ms instead of 62%.
So the number of slow commits per collection is about the same.

A fixed reservation would cost capacity, because the loop uses half of its core, and it would put the loops of several processes on one core. So `cpuusage.CoreReservation` decides once per second. It reserves
while the process uses from 0.75 cores to 55% of its cores, has no quota below its processor count, and other processes use less than half a core of them. Only nodes with one loop and at least 4 cores take part.
**These thresholds are reasoned, not measured:** no run compared other rates, loopback or faults with and without the reservation.

## What did not help

One run of 70 s on the real disk, without the reservation, with Reno between peers and a steal time of 0.01. One disturbance decides a p99 here, so only the medians count.

| Variant | p50/p90 | Remark |
| --- | --- | --- |
| None | 6.31/7.04 | |
| A timer starts the WAL's next batch, instead of the next submission | 6.39/7.15 | |
| Each leader has one follower that syncs its entries at once | 6.26/7.05 | Half as many syncs again |
| 6 overlapping syncs 0.5 ms apart | 6.20/6.85 | The bursts' p99 was 11.3 instead of 8.7. |
| Rounds at most 0.45 ms apart; half the interval | 6.29/6.99; 6.30/7.04 | |
| More senders and more helpers in a pass | 6.27/6.94 | |
| The loop yields only after it has woken a goroutine | 6.29/6.99 | |
| A timer slack of 1 us | 6.25/7.05 | 0.05 of it is in the emulated sync. |

Wrong guesses:

- **BBR.** It does cut the window of a peer connection to 4 packets, in 1% of the samples. But with one node on BBR and two on Reno, their frames took 0.62/1.26 and 0.62/1.24 (p50/p99). The emulation's packets have up to 64 KiB.
  With an ordinary MTU, such a window would be below the replication rate. That was not measured.
- **The generator's checks of full reads** take at most 3 ms, and delay 0.01% of the commits.

## Result

Single runs of `benchmarks/zones.sh fleet`, in this order and without the tracer. They did not alternate with the previous build. Cells have the p50, the p99 and that of the worst 10 s. No request failed, and no answer was wrong.

| Run | Steal | Go | Python | TypeScript | Tail read p99: Go, Python, TypeScript |
| --- | --: | --- | --- | --- | --- |
| Real disk, 120 s | 0.09 | 6.2; 10.0; **80** | 6.6; 9.5; **70** | 6.5; 9.4; **27** | 6.9; 6.3; 6.0 |
| Real disk, TLS, 30 s | 0.01 | 6.2; 8.3; 8.4 | 6.5; 8.5; 9.9 | 6.5; 9.0; 9.2 | 5.2; 5.1; 6.0 |
| tmpfs, 20 s | 0.02 | 5.8; 7.6; 7.7 | 6.1; 8.1; 8.3 | 6.1; 9.0; 9.9 | 5.0; 6.0; 5.7 |
| tmpfs, 0.1 ms added to each sync, 20 s | 0.01 | 3.3; 4.8; 5.2 | 3.6; 5.2; 5.4 | 3.6; 6.2; 7.2 | 4.6; 4.6; 6.1 |
| Real disk, 180 s, of `401ec93a` on another VM | 0.08 | 6.2; 8.9; **11.7** | 6.5; 9.4; **12.7** | 6.5; 9.7; **12.2** | 5.8; 5.8; 6.1 |

TypeScript's send delay had a p99 of 1.06 in the third run and 1.03 in the last, so those cells do not count. **Both long runs miss the target.** The first one's longest commit took 217, and the relays, which have their own cores, were late by a p99.9 of 3.7
instead of 0.4. That suggests a disturbance of the host, but the run was not traced. The last run's longest commit took 72, and Go's p99.9 was 15.

## What limits each target

The stages are those of the kept variant, on the real disk.

| Stage | Roofline | p50/p99 | What is above the roofline |
| --- | --: | --- | --- |
| The generator's send delay | 0 | 0.06/0.53 | One processor for 100 clients |
| Until the node reads the request | 0.5 | 0.87/1.76 | Encoding, and the pause between rounds |
| The pass over the sockets | 0.01 | 0.04/0.37 | The round's other requests |
| Until the proposal | 0 | 0.05/0.46 | A wake-up |
| Replication | 3.3 | 4.31/5.88 | Two frames of 0.59, a write of 0.18 and a sync of 2.29. The other 0.66 is the wait for a batch and the followers' loops. |
| Until the response | 0 | 0.22/0.74 | The apply, and the wake-up of another thread |
| Until the client has it | 0.5 | 0.68/1.51 | The round's other responses, and the generator |
| **All** | **4.3** | **6.33/9.30** | |

- **p99 under 10 in every 10 s.** A window may have 1% of its commits above 10 ms. In the run of 70 s, 0.58% were: 0.18 in a leader's mark phase, 0.10 in a generator's, 0.12 mostly in other stalls of a generator, 0.03 in bursts, and 0.16 beside
  a slow frame, sync, iteration or pass. All its windows had 7.9 to 9.3. The next three runs had 1.1 to 1.5 cores of steal time, and windows of up to 24. So one disturbed second uses up the margin.
- **tmpfs: a p50 of 5.5.** It is 5.8. The two waits that form batches are about 0.3 each, and shorter ones return most of their gain as work in the loop.
- **A tail read p99 of 5.** The confirmation took 1.70/2.91, against a round trip of 1, and the hops between client and node about 1.5/2.8. A read from memory adds 0.07/0.60, and the other 5% of the reads 0.41/1.70.
  By calculation, 0.4% of the reads are also the first on their connection, which takes two more round trips.
- **Loopback: a p99 of 3.** It was not measured again. The stages other than replication add 0.9 to the median and more to the p99, and [bursts](latency-tail.md#what-limits-the-tail-now) had 5.5.
- **CPU time.** A commit takes 151 to 161 us, against 110 in release 0.4.0. [More frequent rounds](latency-tail.md#causes-and-changes) explain 30% and [ReadIndex](read-barriers.md#cost) 6%. The loop is 28% of a node's
  profile, and raft about a sixth of the loop.
