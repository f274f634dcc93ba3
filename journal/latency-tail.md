# The tail of the commit latency

## Problem

With 1 ms added to each round trip and 2 ms to each sync ("zones"), `fleet` at 30,000 commits/s had a p50 of 7 and a p99 of 11 to 14 ms.
The target is under 10 in every 10 s. No setting removed the tail, and its cause was unknown.

## Method

A throwaway tracer wrote 32-byte events with the kernel's monotonic time to a mapped file in each process: the load generator, the leader and both
followers. Each event also said whether the garbage collector was marking. A program joined them by session, version and log index into
14 stages for every commit. The product keeps the leader's stages in its [slow log](../docs/runbook.md#overload).

Runs on one 32-core VM differ more by the host's other tenants than by any change. So variants were switched every 170 ms within one run, and
each commit was attributed to its variant. That resolves medians to about 0.05 ms, but not tails. Times are in ms, and pairs are p50/p99.
All figures are from single runs of 20 to 36 s, with the tracer on. Steal time is in cores.

## Stages

| Stage | Roofline | Before, tmpfs; steal 0.01 | After, real disk; steal 0.05 | What is above the roofline |
| --- | --: | --- | --- | --- |
| The generator's send delay | 0 | 0.07/0.49 | 0.10/0.69 | One processor per generator |
| Client to node | 0.5 | 0.55/0.68 | 0.55/0.82 | |
| Pause between rounds | 0 | 0.91/1.82 | 0.32/0.96 | Half of the interval, and a timer's wake-up |
| The pass over the sockets | 0.01 | 0.26/0.77 | 0.10/0.51 | About 12 us for each request of the round |
| To the event loop | 0 | 0.03/0.34 | 0.05/0.57 | A wake-up |
| Proposal, until a follower appends | 0.5 | 0.79/1.36 | 0.80/1.41 | Evaluation, raft, two sends and a wake-up |
| Wait for a WAL batch | 0 | 0.15/0.99 | 0.29/0.87 | Overlapping syncs start 0.7 ms apart |
| Write | 0.15 on the disk | 0.02/0.09 | 0.17/0.63 | |
| Sync | 2; 2.17 on the disk | 2.10/2.36 | 2.27/2.82 | The wake-up from the emulated delay |
| To the follower's event loop | 0 | 0.04/0.39 | 0.07/0.41 | A wake-up |
| Acknowledgment, until the leader applies | 0.5 | 0.66/1.22 | 0.74/1.51 | A send, a wake-up and raft |
| To the task that completes requests | 0 | 0.14/0.54 | 0.08/0.51 | |
| Send | 0.01 | 0.10/0.50 | 0.06/0.55 | The other responses of the round |
| Node to client | 0.5 | 0.61/1.27 | 0.63/1.39 | A wake-up |
| **All** | **4.0; 4.3 on the disk** | **6.78/9.28** | **6.54/10.2** | |

The disk adds 0.33. On it, the old pacing had a median of 7.45. No stage has a tail of its own. The slowest 2% are late in many stages at once:

| Commits in the first run | Share of all | Share of the slowest 2% | Latency |
| --- | --: | --: | --- |
| During a burst, which doubles the rate for 250 ms in every 5 s | 11.6% | 58% | 7.6/10.0 |
| While the leader's collector marks | 0.3% | 10% | 10.1/20.0 |
| While the generator's collector marks | 0.3% | 5% | 8.0/14.2 |
| While a follower's collector marks | 0.5% | 0% | 6.9/8.6 |
| All others | 87.3% | 26% | 6.7/8.4 |

## Causes and changes

**The emulated network saturated in the bursts.** In one run, the stages between client and node had a p99.9 of 26 in both directions, and no
other was above 5.4. A relay takes about 15 us per packet, and a burst has 240,000 packets/s. The Go runtime also stalled the relays: each preemption of a
locked thread waited for another thread, and their queue made garbage. This part of the gain belongs to the benchmark, and older versions get it too.

| Relays | Lateness of a packet: p99; p99.9 | Steal |
| --- | --- | --: |
| 4 | 2.95; 12.0 | 0.45 |
| 6 | 0.33; 2.9 | 0.07 |
| 6, in a pinned process, without locked threads or allocations | 0.17; 1.0 | 0.05 |

The Python and TypeScript workers had a similar defect: their timers were up to 2 ms late, and four of them shared one core.

**Rounds waited for a share of the whole replication latency.** A slow disk or network lengthened the pause, although no batch shortens either.
The pause is now half of the queueing delay, which is the median latency less its recent minimum. That is about 0.45 in zones. A saturated node
still pauses longer. These variants shared one run on the real disk:

| Interval between rounds | Between syncs | p50 | Cores of three nodes |
| --- | --- | --: | --: |
| 0.4 of the latency, about 1.8 | 0.7 | 7.45 | 3.0 |
| 0.8 | 0.7 | 6.93 | 3.7 |
| **0.5** | **0.7** | **6.61** | **3.9** |
| 0.25 | 0.7 | 6.50 | 4.3 |
| 0.5 | 0.4 | 6.63 | 4.4 |
| 0.5 | 0.2 | 6.77 | 5.1 |
| None | 0.2 | 6.70 | 5.5 |

So the lower latency costs 30% more CPU at this rate. More overlapping syncs gain nothing: the wait for a batch falls by 0.09 to 0.14, and the additional
acknowledgments lengthen the other stages by as much. The WAL's rule is unchanged. It already follows a slow device, because it spaces syncs by a quarter of their latency.

**A woken goroutine waited for another thread.** The event loop sleeps in the kernel and keeps its processor, so a goroutine that it had woken had to be stolen.
The loop now yields first. The stage before the completion fell from 0.18 to 0.08, without more CPU.

**Collections and background work met the bursts.** A commit in both a burst and a mark phase took 12.8/21.6, and one such event delayed up to 1,300 commits. A window of 10 s
may have 3,000 above the target. A node now detects a rate of 1.4 times its mean of the last second. It then postpones a collection, and slows
flushes, merges and copies to the disk cache to a step in 25 ms. The mean catches up within about a second, so a lasting overload postpones nothing more.
A longer delay [had failed](saturated-nodes.md#a-node-returns-to-two-survivors-at-their-limit).

The commits in both a burst and a mark phase fell from 0.3% to under 0.05% of all at 30,000/s, and from 1.1% to 0.1% at 80,000/s.
The effect of the slower background work on the latency is **not established**, because the runs without it had different steal time.

## Result

Alternating runs of 20 s on the real disk, without TLS or the tracer. Both versions had the corrected benchmark. Cells have the p50, the p99 and that of the worst 10 s.

| Version | Steal | Go | Python | TypeScript | Go: p99.9 | Tail read p99 |
| --- | --: | --- | --- | --- | --: | --: |
| `b9f5e58` | 0.01 | 7.4; 10.3; 10.6 | 7.7; 11.4; 11.7 | 7.9; 12.4; 12.4 | 14.7 | 10.2 |
| With these changes | 0.01 | 6.5; 9.5; **9.7** | 6.8; 10.0; 10.1 | 6.9; 11.1; 11.6 | 16.1 | 6.2 |
| `b9f5e58` | 0.02 | 7.5; 11.2; 12.9 | 7.9; 10.5; 10.6 | 7.9; 12.0; 13.0 | 21.5 | 10.9 |
| With these changes | 0.07 | 6.7; 12.7; 13.8 | 7.1; 12.1; 12.6 | 7.3; 13.5; 13.9 | 25.6 | 9.3 |

**The target is missed.** The median fell by 0.9. The Go SDK stays below 10 only on a nearly idle host and without a margin, and the p99.9 did not improve.
The newer version also has reads without a sync. TypeScript's p99 is 1 to 2 above Go's. Its worker's send delay has a p99 of 1.2 to 1.8, and neither V8's
optimizer nor its parallel collector explained that. With TLS, the only runs had 0.35 and 2.4 cores of steal time, and a p99 of 14 and 22.

## What did not help

| Attempt | Result |
| --- | --- |
| Polling for 0.3 ms before each sleep | 6.25 instead of 6.42, for 0.5 cores; no gain on a busy host. It would also hide a node's spare capacity from the balancer. |
| 64 entries in flight per partition instead of 16 | No effect |
| A timer slack of 1 us instead of 50 | 0.05 less, mostly in the emulated sync |
| Kernel time slices of 0.1 ms (`sched_setattr`) | No effect, also during collections |
| Sleeping in raw system calls, which keep their processor | No effect |
| Goroutines that occupy the idle processors during a mark phase | Worse: 6.7 to 9.6 instead of 5.7 at the median of the affected commits, on loopback |
| No or two additional processors instead of four | 5.2 and 5.8 for those commits, and more CPU |

Wrong guesses:

- That flushes, seals or the disk cache make the tail. Commits beside their syncs are as fast as the others, and slow iterations of the event loop have the same profile as fast ones.
- That page faults do. They are 0.05% of a node's profile after the first 30 s.
- That "GC explains at most 1 ms" meant that it does not matter. It delays few commits, but by 4 to 15 ms, and 1% is the whole budget.

## What limits the tail now

- **The host.** A commit needs about twelve wake-ups on three machines, and each waits if the host has taken the virtual CPU. With 0.05 to 0.07 cores of steal time, the p99 was 9.5 to 12.7.
  With 0.35 it was 15, with 2.4 it was 22, and with 5 it was 44.
- **The leader's mark phase** takes 10 to 25 ms in every 5 s, for about 100,000 objects. Go marks on every idle processor and has no setting against that. Half of the commits that meet
  it take over 10 ms, which is 0.3% of all. Fewer collections need more memory.
- **Wake-ups and batching at the median.** The software adds 2.2 ms to the roofline, in 14 stages of at most 0.3. A p50 of 5.5 needs one thread per node that reads,
  proposes, writes and responds.
- **On loopback, the bursts.** Before these changes, commits outside of bursts and collections had 2.0/3.4, and those in bursts 2.7/5.5. So a p99 of 3 is out of reach.
- **At 100,000 commits/s, the processors.** A burst offers 190,000/s, which leaves 63 us per commit. The nodes needed 91 on average, so requests waited for up to 280 ms in the
  pass over the sockets. With 0.35 cores of steal time, 80,000/s had 5.0/22.8.
