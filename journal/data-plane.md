# A data plane for thousands of small clients

## Problem

With 1,000 clients nothing batches, and `73c4f65` spent 264 to 270 us of CPU, 11 system calls and 19 KB of garbage per
commit of `fleet`. Its p99 was 23, 26 and 51 ms in three runs, beside 1.3 to 1.5 ms for a program that only passes the
messages and syncs. Each connection had several goroutines, and each commit woke about six of them.

Figures below are p50/p99 in ms and node CPU per commit, for `fleet` at 30,000/s on 3 nodes of 4 cores, without prefaulting.
They are single runs of 10 to 15 s. Rows of one table come from one series of runs; equal configurations differ by 20% in p99.

## What a commit costs on this hardware

A sleep and its wake-up cost about 40 us of CPU and as much latency in these VMs, a loopback send 8 us (20 with a wake-up),
a receive 4 us, a sync 0.17 ms alone and 0.37 ms while three nodes share the disk. A lone commit on an idle cluster takes
1.2 ms, nearly all of it in a dozen wake-ups. So the unit to save is the context switch, then the packet, then the byte.

## Who reads the client connections

| Design | p50/p99 | CPU | System calls |
| --- | --- | --- | --- |
| Frames, one goroutine per `net.Conn` (as in `71691c9`) | 1.8/6.5 | 202 us | 10.1 |
| Frames, one polling goroutine that reads once per round (kept) | 2.0/6.7 | 173 us | 6.3 |
| The same, with rounds 400 us apart instead of 200, fewer overlapping syncs, and the workers below | 2.0/5.4 | 146 us | 6.2 |
| The event loop itself polls the clients, unpaced, with those workers | 2.1/9.7 | 138 us | 5.6 |

Leaving gRPC is most of the gain. One thread for everything is cheapest, but saturates in a burst of 60,000/s. One
polling goroutine that also sent the responses saturated at 43,000/s per node (20 us per commit). So a pass over many
connections takes helpers, and a busy event loop hands responses to up to half as many senders as there are cores:
100,000/s of `append` from 1,000 clients then had 3.2/7.0.

The poller is our own, in about 600 lines, because the event loop must wait on it and because TLS must work on it. Its
only fast path is a whole, small frame. Everything else moves to a temporary goroutine that runs the same blocking code as
a gRPC stream, so limits and backpressure are written once.

Peers use the same poller on the event loop's goroutine, and small frames are written by the caller. Two nodes that have
dialed each other write to one of the two connections, so that TCP acknowledgments share packets with data.

## Rounds

Without a timer, the loop starts a round whenever one commit waits, and rounds eat all spare CPU. Pacing in the partition
would still wake the reader for each request. Leaving requests in their sockets saves that too, on both sides.

| Interval | p50/p99 | CPU |
| --- | --- | --- |
| None | 1.6/6.3 | 179 us |
| 200 us | 1.9/11.1, 2.0/8.7 | 188, 176 us |
| 200 us, and the event loop writes responses itself | 1.8/6.0 | 161 us |
| 400 us, the same | 1.9/6.6 | 152 us |

The interval is a share of the median replication latency, so it also fits slow disks and real networks. It is 0 below
2,000 submissions/s. The event loop writes responses itself while a round has at most six.

## Garbage collection

With the caches outside the heap, a node still collected every 1.5 s, marked for 10 ms, and stalled its event loop for
5 to 9 ms each time. etcd raft allocates about 30 objects per entry and replica, so no garbage at all is out of reach. The heap
now grows for 8 s between collections, within the memory limit. Together with paced background work
([background-work.md](background-work.md)), that took p99 from 6 to 10 ms down to 3.9 to 5.9. The two were not measured apart.

Wrong guess: that the heap's prefaulting could go. Without it, the event loop had several times as many slow iterations
while the heap grew.

## The Go SDK

A request no longer passes through a sender, a receiver and a callback goroutine: a blocking call writes its own request,
the receiver runs a few callbacks itself, and the deadline timer stops when nothing is pending.

Wrong guess: that `CommitAsync` should write its request too. A goroutine that schedules for hundreds of clients then
spends 20 us more per call, and the load generator's own p99 delay rose from 1 to between 4 and 6 ms.

## No gain

| Attempt | With | Without | Code |
| --- | --- | --- | --- |
| Reads and sends on threads that sleep in the kernel, instead of new goroutines | 2.2/4.4, 166 us | 2.0/3.9, 164 us | `bb507fd` |
| Time slices of 100 us (`sched_setattr`) | 2.2/4.4 | 2.1/4.0 | `bb507fd` |
| WAL writers that sleep in the kernel | 2.2/8.3, 171 us | 1.9/6.5, 164 us | |
| Timer slack of 1 us | 1.8/8.4, 170 us | 1.8/7.5 and 1.8/9.9, 164 us | |
| Reno instead of BBR on loopback | 1.9/8.0, 170 us | the same | |

## Idle nodes

Sleeping in `epoll_wait` doubled an idle node's CPU time, from 0.7 to 1.0% of a core to 1.5 to 2.6% on a busy host: Go's
monitor thread wakes about 50 times after each blocking call. A poller with fewer than 160 waits per second now sleeps in
the runtime's poller, which gave 0.8 to 1.4%.

## Between VMs

5 servers of 4 cores and 3 clients, `remnant`, 8 s runs, the middle client. Two servers lost 0.4 to 1.2 cores to other
tenants. The message-passing lower bound had 4.3/11.8 before and 4.5/15.8 after these runs, and `73c4f65` 10.0/301.

| Direct acknowledgment | Other change | p50/p99 |
| --- | --- | --- |
| Off above 40% utilization of the event loop, as in `73c4f65` | | 10.4/39.9 |
| Off | | 10.6/23.6 |
| On | | 8.5/24.8 |
| On (kept) | Clients send once per millisecond | 7.7/21.0 |
| On | That, and unpaced rounds | 8.0/23.2 |
| On | That, and one extra Go processor instead of four | 10.3/27.0 |

Utilization counts wall time, which includes steal and the loop's own sends, so that rule probably switched the shortcut
off just where it helps. The leader now counts response packets instead.

Tail reads on the connection of small writes gave 15.3/41.7 on `fleet`, against 11.5/58.4 on their own; steal differed
more than that between the two runs. They share it because that halves the connections.

## Result

`8691257` against the release and the baseline, alternately in one series of runs: `fleet` for 25 s, without prefaulting. Each build has
its own SDK and the same load generator. Steal was at most 0.05 cores, except for 0.35 in the first run of `73c4f65`.

| Build | p50/p99 | CPU | System calls | Generator's p99 delay |
| --- | --- | --- | --- | --- |
| `8691257` | 1.9/5.7, 1.8/3.3, 1.8/3.5 | 162, 146, 147 us | 6.4 to 6.6 | 0.7, 0.5, 0.5 |
| `73c4f65` | 1.9/28.7, 1.7/17.4, 1.7/23.6 | 272, 270, 268 us | 11.1 to 12.0 | 1.1, 0.8, 0.7 |
| `24f8488` | 2.4/38.1, 2.3/35.1, 2.4/36.6 | 285, 284, 289 us | 10.2 to 10.3 | 1.8, 1.5, 1.5 |
| Only passing messages and syncing, for 8 s | 0.7/1.3, 0.7/1.3, 0.8/1.4 | | | |

By medians, p99 is 0.15 of the release's and 2.7 times the lower bound, and CPU is 0.54 of the release's. The targets of 3 ms,
2.5 times and 0.5 are all narrowly missed. Runs with a generator delay above 1 ms, so all of the baseline's, are only upper bounds.

Two figures are worse than the release's documented ones, for causes that are not known. The slowest of ten bursts of
5,000 commits took 53 and 51 ms, against 33 with prefaulted memory. A commit followed by a flush took 176 to 183 ms, against 73 to 82.

Alternating runs on another set of VMs, as p50/p99 of the middle client:

| | `62717e4` | `73c4f65` | Lower bound |
| --- | --- | --- | --- |
| `remnant` | 9.7/22.7, 5.2/12.4 | 8.2/22.3, 8.3/23.7, 5.6/18.2 | 5.6/15.8, 5.5/191, 4.7/165 |
| `fleet` | 7.7/25.6, 9.0/30.2 | 13.1/138, 14.4/134 | 5.4/75, 5.9/111 |

All but the first run of the lower bound followed the deletion of another system's data, which probably stalled its disks.

## Open: a new leader's cold cache

On one busy machine, a leader change 20 to 30 s into `fleet` gave a worst second with a p99 of 1,100 ms, in `73c4f65` too.
Without reads it was 190 to 230 ms. A node that had just become leader made 1,400 GETs/s and refused 9,000 requests as
overload. Not tried yet: a bound on the CPU of reads from the store, whole-object fetches of the newest runs, and caching them on followers.
