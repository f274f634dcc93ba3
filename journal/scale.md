# Scale

Unless a section says otherwise, all figures are single runs on one 32-core machine over loopback, with data directories on tmpfs (so
syncs are free) and the fake store in memory. Other builds and tests ran on the machine at the same
time. They show the cost of the control plane, not the commit latency of a real cluster.

## 100 and 1,000 processes

`QCOMMIT_SCALE_NODES=N go test -v ./test/scale`, on 20 cores, with `GOMAXPROCS=2` per node, three zones,
`--dead-node-timeout 10s` and `append` at 2,000 commits/s. Both runs predate the idle tick below, and
measured the idle figures in the first seconds after `init`.

| | 100 nodes | 1,000 nodes |
| --- | --- | --- |
| Start, `init` and all ready | 1.5 s | 13.9 s |
| Idle CPU per node, mean | 2.3% | 1.6% |
| Idle resident memory, mean (private part) | 33 MiB (9) | 36 MiB (11) |
| Controller leader: CPU idle, and under load | 6.7%, 9.6% | 18.9%, 9.6% |
| Controller leader: resident memory, sockets | 46 MiB, 212 | 173 MiB, 2,015 |
| Sockets per node, mean | 40 | 40 |
| Peers per node, most: initially, after the faults | 6, 9 | 6, 6 |
| Highest load / mean, before and after the faults | 1.24, 1.23 | 1.25, 1.27 |
| Map changes under steady load | 0 | 0 |
| Controller leader killed and a node emptied, until all replicas are rebuilt | 13.1 s | 13.7 s |
| All nodes killed, until all are ready | 0.74 s | 46 s (11 s to start the processes), and 23 s more after the benchmark until status was healthy |
| Commit p99: steady, with faults | 5.7 ms, 20 ms | 19 s, 17 s |
| Failed commits and violations, of 85,788 | 0 | 0 |

At 1,000 nodes the load average was about 250, and a node got 1.7% of a core where it used 8% at 100
nodes, so the machine was saturated. The latencies and the restart time there are probably its
scheduling delays, but that was not isolated. The load is the controller's weight, not measured CPU.

Most of the 40 sockets are left over from joining and close after an idle minute. After 90 s on 100
nodes the median was 12, the second highest 16, and the controller leader had 208.

## Growth from 3 to 12 nodes

Nine nodes joined a cluster of 6 partitions under `remnant` at 10,000 commits/s. The highest load fell
from 4.0 to 1.24 of the mean in 21 s and to 1.06 in 25 s, with one leader and three replicas on each
node. The map then stayed constant. None of 630,074 commits failed, and all were verified. The nodes
and the client shared 12 busy cores, so the run says nothing about latency or the throughput gained.

## The idle tick

An idle node must use under 1% of a core, and used 1.6 to 2.3%. The profile had no hot function: the
cost was about 350 context switches per second, from 37 frames per second of heartbeats.

A node that has sent only heartbeats for 5 s now ticks every 500 ms, and its agent polls only when a
report is due. Each frame says whether its sender is idle, and the timeout for that peer follows, so
no agreement between nodes is needed. The first plan also spread a "busy" bit to the peers; it is
unnecessary, because a follower of a busy leader is busy with its own responses.

12 idle nodes, alternating runs of 8 s, from `/proc/PID/task/*/schedstat`. The two changes were not
measured separately.

| | % of a core | Context switches per second |
| --- | --- | --- |
| Before | 1.70, 1.55, 1.60 | 318, 368, 380 |
| After | 0.69, 0.65, 0.56 | 144, 136, 141 |

100 idle nodes then used 0.62% each, and a median of 35 MiB (the
highest was 49 MiB). The cost is that a paused or unreachable *idle* leader is replaced after 1.95 s
instead of 450 ms. Stopping heartbeats entirely would need a separate failure detector, and was not tried.

## On 100 VMs

[docs/performance.md](../docs/performance.md) has the method and the results. These are other attempts with the first release,
one run each. It had a p99 of 8.0 and 9.7 ms at 1,000 commits/s on 10 and 30 VMs, took 5.8 s to restart 1,000 nodes, and
during a rebuild on 100 VMs with 46 s of backlog had a p99 of 0.6 to 2.5 s.

| Attempt | Result |
| --- | --- |
| `append` at 300,000/s on 100 nodes | 164,000/s by the report, p50 25 ms, p99 6 s. Probably its hot sessions: one commit in flight at 25 ms allows 40/s, and they are offered 100/s. |
| Fewer clients for larger batches: 5 load VMs at 300,000/s, 2 at 100,000/s | The node VMs fell from 81% to 73% busy at 300,000/s, but the load VMs saturated (p50 157 and 148 ms), so the comparison is inconclusive. |
| A CPU profile of one node at 300,000/s | 34% system calls, no other hot function. `top` under `append` showed the node at 57% of a core, and the tunnel with its kernel threads at about 80%. |
| 3 nodes at 40,000/s, 10 at 120,000/s, 30 at 300,000/s | 38,800, 114,000 and 235,000/s acknowledged; p99 0.6, 1.2 and 3.9 s |
| `remnant` on 5 nodes, an earlier run on the same VMs | p50 9.2 and p99 58 ms; 5.3 and 16 ms at 1,000/s |
| `status` and `list` from the store VM during the overload of 1,000 nodes | Timed out, as did `flush`. That VM's link was saturated: after the load, `status` still failed there, and took 86 ms from another VM. |

## Congestion collapse of the store link

After 30 s at 300,000 commits/s on 1,000 nodes, the store received 200 MB/s and its stored bytes grew by
44 MB/s. On the three nodes inspected, 32 to 46% of all PUT attempts had failed; the logs showed timeouts.

The guess was that each operation starts again with the shortest timeout. The attempt: keep four times the
timeout for the whole node until a call is fast, and back off failed compactions to a minute. Stored bytes then grew
by 76 MB/s, but the backlog fell only from 10.96 to 10.76 GiB in 78 s, so the change was dropped. Even the longer
timeouts expired.

It needs no large cluster, only about 100 KB/s per node. The reproduction is `qcommit dev --nodes 30` with
`total_bytes_per_s` 3,000,000 and 53 s of `append` at 9,000 commits/s, which leaves a backlog of about 800 MB.

| Version | Uploaded | In successful PUTs | Failed attempts | Backlog |
| --- | --- | --- | --- | --- |
| Before | 710 MB in 256 s | 0 | 1,755 | Unchanged |
| Progress from the socket's send queue; timeouts that follow *ended* attempts | 541 MB in 195 s | 4 MB | 830 | Unchanged |
| **Timeouts that follow *running* transfers; two uploads at once; merges yield** | 584 MB | 523 MB | 52, of which 48 in the first wave | Empty after 215 s |

The root cause is that the timeouts assumed 1 MiB/s for the bytes that buffers hide, and a flow got 25 KB/s. The
wrong guess in the second row was that the send queue hides all of them. A store that reads slowly, as this
limit or a proxy does, hides megabytes in its own receive buffer. Every attempt then looks like a hang, none
succeeds, and so nothing raises the timeouts. Letting timeouts raise them was rejected, because an outage would
leave hung calls with limits of minutes. A transfer that is *still advancing* after 2 s separates the two cases.
The three parts of the last row were not measured separately.

On VMs, with 48 nodes and the store's link capped at 48 Mbit/s, the first release stored 100 of 468 uploaded MB
in 90 s and this version 412 of 448. That reproduces the 22% of 1,000 nodes.

This version had a flaw, which only a 5-minute run on 3 nodes showed. About once per run, one connection
advanced at 100 KB/s while the others had 1.5 MB/s. It extended its own timeout, limited its node to two uploads, and
held up its partition's flush for 70 to 110 s. A finished upload now lowers the scale, and an upload that is 8
times slower than a finished one restarts once.

The competing compactions were probably idle merges: a partition whose flush is stuck for 25 s counted as idle.
Keeping the finished objects of a failed flush was not built, because no flush failed any more. Hedging already
stops by itself, since only successes earn its tokens.

## Catch-up pacing

12 VMs at 50,000 commits/s, with the store limited to 15 MB/s so that each partition has about 30 s of log when a
killed node's three replicas are rebuilt. One run each. Every tenth second has a flush, and a p99 of 100 to 260 ms.

| | p99 of the four worst seconds | Longest commit | Rebuilt within |
| --- | --- | --- | --- |
| Limited only by 4 MiB in flight | 975, 770, 420, 259 ms | 1,105 ms | 15 s |
| Paced | 668, 618, 266, 219 ms | 795 ms | 25 s |

Appends are delayed outside raft, which then sees a slow network. The schedule counts entries and not bytes,
because the leader knows the lag only in entries. Feedback from commit latency was not tried: it gives no bound on the
time with two copies.

## The worst second of growth

On one machine at 6,000 commits/s, a split held commits for at most 58 ms, and a leadership transfer for about
10 to 40 ms. On VMs the same events took 150 to 300 ms at that rate and up to 1 s at 20,000/s, mostly in the seconds
of splits, on three VMs that were already 80% busy. So it is work and not a timer. A split copied and
replayed all that arrived during its flush, and now flushes again first. The worst second at 20,000/s fell from 1,004 to
367 ms, in one run each on different VMs and with other changes to the commit path in between.

## Hot sessions, idle memory

A split by load went on to the width limit around one hot session. The flush task now finds whether one session has
over half of a memtable, which costs the commit path nothing.

Of 100 idle nodes on one machine, the two with 43 and 48 MiB had 17 and 22 MiB of private memory, against 9 for
the others, and were still growing after 2 minutes. A forced collection in idle nodes with a heap under 12 MiB
gave a median of 32 MiB and a maximum of 38 after one minute. About 25 MiB of that is the executable.

## The loss of a zone

At 100 nodes and 300,000 commits/s, the current build was worse than the first release on the same VMs. Each row
is one run on a new cluster.

| Nodes | Build | VMs busy before | Worst second after | Longest commit |
| --- | --- | --- | --- | --- |
| 100 | First release | 82% | 2.3 s | 5.0 s |
| | `4cae808` | 86, 88, 90% | 14, 7.1, 3.2 s | 18, 12, 11 s |
| | Without `heaptuning` | 91% | 5.7 s | 13 s |
| 30, at 100,000/s | First release | 81, 80% | 1.6, 0.8 s | 2.6, 1.9 s |
| | `4cae808` | 85, 85% | 0.6, 0.6 s | 0.8, 1.1 s |
| | With `GOMAXPROCS=2` | 83% | 0.9 s | 1.7 s |
| | Without catch-up pacing | 85% | 0.5 s | 1.1 s |

In the one run with status samples, every partition had a leader again 3 s after the fault, so the survivors were
probably saturated. The 30-node runs did not reproduce the difference, so they clear none of the suspects.

With `heaptuning`, one or two nodes of most new clusters reached 1.2 to 1.6 GB within seconds of the first load, and used a
whole core. None did in the run without it.
The cause was that `make` clears the whole advised region if its first page was used before. The region is now allocated without
clearing (`TestAllocationAfterUsedPagesIsNotMapped`). Nodes with fewer than 4 cores no longer get extra Go processors.

A later series of runs compared three builds on the same 100 VMs, with 12 load VMs and 3 stores.

| Build | Commits/s | Worst second before | After | Last election | Peak memory: median, highest |
| --- | --- | --- | --- | --- | --- |
| `4cae808` | 300,000 | 926 ms | 7.0 s | 5.1 s; three leaders lost their quorum | 595, 1,740 MiB |
| `73c4f65` | 300,000 | 183 ms | 610 ms | 0.54 s | 579, 881 MiB |
| `d9fdea6` | 300,000 | 137, 110 ms | 291, 872 ms | 0.21 s in both | 432, 594 and 417, 736 MiB |
| `d9fdea6` | 200,000 | 122 ms | 152 ms | 0.20 s | 312, 525 MiB |

So the regression is real, and `73c4f65` already lacked it. `4cae808` again had three nodes above 1.6 GB and a bad tail
*before* the fault. Such a node is hidden as one of three replicas and needed as one of two, which would also explain why 30
nodes rarely show it. The two changes above were not separated, and the earlier run without `heaptuning` was slow too.

The wrong guess was a storm of split votes: they explain at most the last one to three elections of a run. What remains
is capacity. In the 872 ms run, two VMs that had won two more leaderships each were saturated until the controller
marked them as slow, 6.3 s after the fault. The p99 then fell to 297 ms in the next second.

On 30 VMs the worst second was 114 ms against 264 for `73c4f65` at 80,000 commits/s, and 1.1 against 1.4 s at 140,000.
With the zone paused at 80,000 it was 281 against 942 ms.

## Results of `4cae808` that were not repeated

On VMs of 2 cores, with 2 to 15 batching clients. The highest rates were 44,000, 141,000, 355,000 and 571,000 commits/s on 3, 10,
30 and 100 nodes. After all 100 nodes were killed and restarted, they served again in 0.5 s.

### Growth from 3 to 12 nodes

Nine nodes join with `--join` under 20,000 commits/s. After 40 s there are 12 partitions, and the highest
load has fallen from 4.0 to 1.06 times the mean. No commit fails. The worst second has a p99 of 367 ms,
against 76 to 196 ms before and about 40 ms afterwards. The highest rate rises from 44,000 (the 3-node run above) to
139,000 commits/s.

### 1,000 nodes

Each of the 100 VMs runs 10 processes, so a node has a fifth of a core.

| Measure | Idle, 20 s after `init` | 30,000 commits/s |
| --- | --- | --- |
| CPU per node, median and highest | 0.6%, 14% | 8.7%, 19% |
| Resident memory: median, 99th percentile, highest | 33, 36, 174 MiB | 39, 45, 184 MiB (3 s into the load) |
| Sockets per node, median and highest | 23, 2,012 | 48, 2,040 |
| Store calls per second | | 322 PUT, 34 DELETE, 237 GET |
| Load / mean | | 0.74 to 1.35 |
| Commit p50, p99 | | 23, 119 ms (VMs 95% busy) |

The controller leader has two sockets for each node. `init` takes 5.4 s. After all 1,000 processes are killed and
restarted under 10,000 commits/s, the last is ready after 3.9 s, the longest commit takes 3.5 s, and every session
verifies.

A used cluster flushes, merges its newest runs and deletes the replaced objects. 24 nodes on one machine made their
last store call 75 s after the last commit, and none in the next 150 s. At 1,000 nodes the end was not awaited.

### A store with too little bandwidth

Nodes [adapt their timeouts and uploads](../docs/object-store.md#timeouts-and-retries) to a congested link, and merges wait
for late flushes. Goodput is the share of the uploaded bytes that became objects.

| Cluster | Link | Backlog after the load | Goodput | Drain |
| --- | --- | --- | --- | --- |
| 1,000 nodes, 300,000 commits/s for 33 s | One store VM | 12.0 GB | 84% | 98% in 40 s, all in 60 s |
| 48 nodes on 12 VMs, 14,000 commits/s for 30 s | Capped at 48 Mbit/s | 615 MB | 92% | 74% in 63 s, when the run ended |
| 30 nodes on one machine, 9,000 commits/s for 53 s | `total_bytes_per_s` of 3 MB/s | 800 MB | 89% | All in 160 s |

The last two rows predate the restart of slow uploads.
The first row also saturates the node VMs. They acknowledged 249,000 commits/s with a p99 of 19 s, 26,637 requests
timed out, and `status` did not answer within 4 s until the load ended.
