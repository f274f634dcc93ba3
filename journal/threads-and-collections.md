# Threads, time slices and collections

## Problem

After the changes of [latency-tail.md](latency-tail.md), `fleet` in emulated zones had a p50 of 6.5 ms and a p99 of 12 to 14 in its worst 10 s. That entry ended
with two guesses: that one thread per node would remove 1 ms of wake-ups, and that the collector needs kernel priorities. Both were built as prototypes and measured.

## Method

The same kind of throwaway tracer joined each commit's times in the generator and in its leader, and recorded every mark phase, iteration and disk call. Variants
took turns of 170 or 270 ms within one run, so the rows of one table are comparable, and those of different tables are not. All runs had an otherwise idle VM of 32 cores, its real disk and
30,000 commits/s. Times are in ms, and steal time is in cores.

## Who is above 10 ms

A window may have 1% of its commits above the target. This run of 120 s had 2.4%, with a steal time of 0.2. A commit counts for the first row that applies.

| The commit met | Share of all | p50/p99 | Above 10 ms, as a share of all |
| --- | --: | --- | --: |
| Its leader's mark phase, of 20 ms in every 4 s | 0.68% | 10.5/30 | 0.37% |
| Its generator's mark phase | 0.28% | 9.0/72 | 0.11% |
| Writes or syncs of over 1.5 ms on two nodes | 1.45% | 11.7/28 | 0.95% |
| An iteration of over 2 ms | 0.12% | 9.6/23 | 0.05% |
| A burst | 9.3% | 7.4/11.6 | 0.23% |
| None of these | 88% | 6.5/9.3 | 0.67% |

**Long runs have worse windows because they meet more disturbances of the host.** Ten windows had a p99 of 9.3 to 11.1. The other two had 19, each from about 1.5 s in which the shared virtual
disk was slow for all nodes. The guess that the disk cache, index files or removed files delay the WAL was wrong: of 960 slow writes and syncs, 840 began while no other slow call was in flight.

## One thread does not help

| Variant; steal 2.0 | p50 | Read p50 |
| --- | --: | --: |
| Three tasks: the request poller, the event loop, and the task for results | 8.10 | 4.61 |
| The loop also polls the clients | 8.42 | 4.75 |
| The loop also completes requests, and other tasks send | 8.10 | 4.60 |
| The loop also completes and sends | 8.31 | 4.74 |
| One thread does all of it, and never yields | 8.10 | 4.48 |

This run had much steal time, which should favor fewer wake-ups. On a busy machine with a steal time of 0.07, one thread had 7.9 against 7.3. **The wrong guess was that the hand-offs are the cost.**
The loop is busy half of the time, with 4,800 iterations/s of about 0.1 ms, and the other two tasks add about half a core. On one thread, each of a commit's five events waits behind all of that work.
Shorter pauses fail for the same reason: an interval of 0.15 took 0.27 off the wait in the socket, and the other stages gave 0.2 back.

| Variant, each with short time slices | Change of the p50 | Decision |
| --- | --: | --- |
| The WAL's writers and the task for results sleep on futexes, so the loop keeps its thread | 0.0 | Rejected |
| That, with sleeps that keep their processors, 11 processors and a timer slack of 1 us | -0.14 | Rejected: commits in a mark phase were slower |
| A timer slack of 1 us | -0.03 | Rejected: most of it is in the emulated sync |
| The loop polls for 0.5 ms before it sleeps | -0.11 | Rejected: it takes half a core, and the p99 was no better |
| Polling and futexes | -0.24 | Rejected: the p99 rose from 8.3 to 10.1, because the writers waited for cores |
| Frames leave before the WAL's batch starts; acknowledgments leave before the groups run | 0.0; -0.05 | Within the noise |
| 5 Go processors instead of 8 | +0.36 | |

The profile of a node is flat: no function of the project has 1%. A p50 of 5.5 needs rounds at about half of their cost, most of which is in raft and the kernel.

The program that only does the messages and syncs had a p50 of 6.1 and a p99 of 10.6 **on the real disk**, with 4 overlapping syncs, in one run of 8 s without steal time. With the 12 that give it 4.7 on
tmpfs, it saturated the disk and failed. So 4.7 is no floor for this disk.

## Short time slices

A trace of the kernel's scheduler showed woken threads that waited for milliseconds behind a running one, often beside an idle core. Since Linux 6.12 a thread may shorten its own slice without a privilege.
The earlier entry saw no effect because it compared medians.

| Run | Steal | Default slices: p50/p90/p99/p99.9 | 0.1 ms |
| --- | --: | --- | --- |
| 1 | 0.14 | 6.72/7.87/10.0/15.6 | 6.76/7.79/9.50/12.9 |
| 2 | 0.16 | 6.61/7.75/10.5/18.4 | 6.59/7.45/9.04/11.9 |
| 3, in which the short slices also had the short timer slack | 0.3 | 6.52/7.45/8.88/12.7 | 6.42/7.20/8.28/11.0 |

These omit the commits in a mark phase. Each cell has 5 to 7 s of load, and other variants with short slices had a p99 of up to 10.7, so one cell proves little. Short slices cost batching where cores are scarce:

| On loopback; steal under 0.03 | Default slices | 0.1 ms |
| --- | --- | --- |
| 3 nodes of 4 cores at 70,000/s | 2.77/4.20/6.72/17.6 | 2.91/4.71/7.62/12.4 |
| Commits of that run that met a mark phase and took over 10 ms | 2,500 of 3,100 | 1,100 of 2,600 |
| 5 nodes of 1 core at 30,000/s | 4.96/10.9/29/47 | 6.34/17.2/48/60 |

**They are kept from 4 cores on.** Nodes of 2 and 3 cores were not measured.

Lower priorities for background threads were not built. An unprivileged thread cannot regain its priority, and the runtime runs its mark workers on the threads that also run the commit path.

## The mark phase

In this run each node was made to collect about once a second, so two nodes often marked at once.

| Variant | Commits that met their leader's mark phase | Their p50/p90 | Above 10 ms |
| --- | --: | --- | --: |
| Default | 7,900 | 9.8/15.6 | 3,800 |
| Short slices | 8,700 | 9.9/16.3 | 4,300 |
| No idle mark workers | 10,500 | 8.9/14.0 | 3,700 |
| Both | 15,200 | 8.6/12.8 | 4,600 |
| Both, and one dedicated worker instead of two | 20,300 | 9.0/13.1 | 7,000 |
| Short slices, and threads that keep their processors | 11,100 | 11.0/18.4 | 6,900 |

**A gentler mark phase is longer, and delays as many commits.** The runtime omits idle workers only in its periodic collection, which the prototype triggered through an internal variable. Goroutines that occupy
the idle processors were worse again. Huge pages for the runtime's metadata did not shorten the phase. What remains is less work and fewer collections.

| Change | Its own effect | Decision |
| --- | --- | --- |
| The heap takes spare memory from 5,000 requests/s on, instead of 16,000 | A node collects every 7.5 s instead of every 4.3. The commits above 10 ms in a mark phase fell from 0.36 to 0.42% to 0.21%, in separate runs. | Kept. The limit of each node's heap rises by about 440 MiB at this load, unless it has a spilled backlog. |
| A collection that a burst has postponed runs before its goal is restored | 3 of 7 collections had started at their goal, with 18 to 31 ms of mark assists. Afterwards none of 9 had more than 10. The latency was not measured by itself. | Kept |
| Retained log entries of up to 8 KiB are copied into slabs, because they were a third of the 140,000 live objects | The mark phase took 19 instead of 27, but came more often, and the p50 was 6.8 instead of 6.6. The same 0.21% of the commits exceeded 10 ms in it. One pair of runs. | Rejected |

Marking costs about 0.5 us per object, in cache misses. Another quarter of the objects belongs to the connections, at about 35 each. They were not reduced.

## Nodes of one core

The fault benchmark's healthy p99 of 42 on the real disk, against 9 on tmpfs, is mostly not caused by the disk. In one sitting, 5 nodes of 1 core had 26 on the disk and 22 on tmpfs. Later, on the disk and with the default slices, they had 29 outside of mark phases. A mark phase takes 85 to 95 ms there, so 1.3 to 1.4% of the commits
meet one, and four fifths of those exceed 10 ms. A burst also saturates the core: its commits had a p99 of 28 on tmpfs, and waited mostly for their responses to be sent.

## The Python and TypeScript workers

The TypeScript worker sent its requests 0.42 late at the median, because it passed a relative time to its timer thread and back. Its SDK takes 0.25 to send a commit and 0.08 to complete it, in a process that makes 100
commits/s. Both workers now poll their event loop for the last part of a wait, and have short time slices, because four of them share two cores.

## Result

One run of `benchmarks/zones.sh fleet` for 180 s, without the tracer or TLS, and with a steal time of 0.02. No request failed, and no answer was wrong.
The most comparable run of [the last series](release-figures.md) had 6.4/10.5, 6.7/11.2 and 6.8/11.5, with 7, 12 and 17 windows at 10 or more. The two did not alternate, and
the gain includes the corrections of all three generators.

| SDK | p50/p99/p99.9 | Worst 10 s | Windows with p99 of 10 or more | Tail read p99 | Send delay p99 |
| --- | --- | --: | --: | --: | --: |
| Go | 6.5/9.3/19.8 | 10.6 | 3 of 18 | 6.1 | 0.36 |
| Python | 6.8/9.6/17.2 | 10.6 | 5 of 18 | 6.2 | 0.71 |
| TypeScript | 6.8/9.4/18.4 | 13.0 | 4 of 18 | 6.6 | 0.94 |

**The p99 of the whole run is under 10 ms, but the target for every window is missed,** and so are those for the median and the reads. Two traced runs of 80 s had a Go p99 of 10.0 and 9.7, and worst windows of 11.2 and 15.1;
the first had the slabs. The only run with TLS had the tracer and the slabs too, and a p99 of 10.2, 10.4 and 11.2 over 60 s. TypeScript's send delay was 1.00 to 1.14 in those three, so it still has no margin.

In the second of the traced runs, 0.85% of the commits took over 10 ms: 0.29 in bursts, 0.21 in a leader's mark phase, 0.09 in a generator's, 0.05 beside a slow disk call or iteration, and 0.20 without a known cause.
