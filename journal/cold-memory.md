# Cold memory, and reads on a saturated node

## Problem

At `810ae322`, the fault benchmark (5 nodes of 1 core, 30,000 commits/s) failed 8,467 requests in a rolling restart on a new VM, and none on a VM whose
memory had been written before. The suspect was the larger heap. Times are in ms, and steal time is in cores.

## What a cold page costs

Memory is *cold* until the VM's host has mapped it. The first write to a huge page of 2 MiB takes 5 to 7.5 ms then, and 0.15 to 0.2 later. That is about 3.3 s of a
core for each GiB. A guest that reports its free pages to the host has cold memory again after a few seconds.

In profiles on cold memory, a node of one core spent up to 27% of each of its first 10 to 15 s in page faults, and about 2% afterwards. Seven tenths of that was the prefault of the heap.
Release 0.4.0 spent as much, so **cold memory is a real cost, but not a new one**. The core is 97% busy even at 30,000/s, because rounds shrink to fill it.

## The comparison of builds

One rolling restart each, at 30,000/s, in this order on one VM. **The host was busy, so none of these runs is valid**: the send delay had a p99 of 1.9 to 5.7.

| Build | Cold: failed requests | Steal | Warm: failed requests | Steal |
| --- | --: | --: | --: | --: |
| `fad13690` | 343,071 | 6.5 | 22,125 | 3.7 |
| The same, with the first prototype of the bounded prefault | 278,247 | 5.8 | 15,577 | 3.3 |
| `b9f5e58` | 0 | 2.5 | 0 | 3.1 |
| `3728e5f9` | 198,262 | 6.1 | 0 | 3.1 |

They show that requests also fail on warm memory once the host takes a part of the cores. Release 0.4.0 failed none, but its cold run had much less steal time.

## Reads starved

Without a fault, at 42,000/s, the profiles of 0.4.0 and `fad13690` were alike, but their reads were not:

| Build | Commit p50/p99 | Tail read p50/p99 | Failed requests |
| --- | --- | --- | --: |
| `b9f5e58` | 12/201 | 11/195 | 0 |
| `fad13690` | 25/305 | 175/1,466 | 125, all of them reads that timed out |

The slow-request log had the reads' time after their confirmation. The senders took one read after every eight streams. A saturated node always has a stream to send, and `fleet` has a read for every
five commits, so the queue of reads grew for as long as the saturation lasted. Reads and sends now get equal time, which is one read after three streams.
In a storm of reads, the acknowledgments thus have half of the senders' time instead of 73%. That cost was not measured.

These are rolling restarts at 36,000/s, which stands for a slower host. The builds took turns on a machine whose free memory was partly cold, and whose other cores were busy. There was no steal
time, but the send delay had a p99 of 1.6 to 6.3, so only large differences count. The last three rows also have the other commits up to `f8da6f57`. Cells list each run.

| Build | Failed requests | Longest commit | Healthy p99 | Tail read p50 |
| --- | --- | --- | --- | --- |
| `fad13690` | 12,635; 0; 3,066, of which 3,034 were tail reads | Timeout; 790; 1,138 | 167; 125; 164 | 14; 55; 91 |
| Equal time for reads | 281; 0; 0 | 1,450; 720; 693 | 150; 164; 187 | 13; 14; 12 |
| That, and a prefault within 4% of the core | 0; 0; 0 | 744; 966; 555 | 340; 381; 164 | 25; 12; 13 |
| That, within 12% | 5,542; 0; 0 | Timeout; 597; 842 | 324; 159; 594 | 24; 12; 13 |

## The prefault is bounded

The prefault ran at twice the allocation rate, so a restarted node gave it a quarter of its only core just when it had to catch up and take over leaderships. It now takes 4% of the first core and 16% of each further
one. The heap may exceed the prefaulted memory by only 40% of its live size, because a collection costs as much as 10 MiB of cold memory. On warm memory the bound still allows 500 MB/s, and only delays the growth by one collection.

The wrong guess was that a heap which merely doubles is small enough. The live heap is mostly log entries, and reaches 280 MB within 2 s of a restart. That first prototype still touched 560 MB within 4 s.

Five more alternating pairs, at 39,000/s on the same machine, with a send delay of 0.3 to 6.1:

| Prefault | Failed requests | Longest commit | p99 from 2 s into the restart | Healthy p99 |
| --- | --- | --- | --- | --- |
| As before | 5,138; 0; 77; 0; 14,613 | 1,615; 937; 1,670; 1,297; timeout | 1,147; 518; 901; 627; failed | 178; 109; 110; 201; 218 |
| Bounded | 0; 4,269; 0; 0; 0 | 680; timeout; 557; 916; 591 | 264; 1,130; 247; 463; 285 | 156; 127; 46; 110; 166 |

With the runs above, requests failed in 1 of 8 restarts instead of 4 of 8. **The cost is more collections while the memory is cold.** A node of one core then maps 11 MB/s, so it needs over a minute for its
full heap, and at first collects every 1 to 2 s. The healthy p99 was higher in two of the three runs at 36,000/s, and in one of these five. Nodes of 4 cores on partly cold memory collected every 8 s after
a warm-up of 10 s at 30,000/s, as before.

## Spare memory follows the writes

The spare heap followed the mean rate of all requests over a second. A flood of 30,000 large reads arrives within that second, so it raised the heap's limit by up to 1.5 GiB, and a node once exceeded
its cap of 1,536 MiB in a test. With nodes paused at random, six runs peaked at 1,107 to 1,457 MiB. Only writes count now, and six runs peaked at 1,030 to 1,062.

## What still limits the faults

**No run with these changes had a quiet host, and a busy one still fails requests.** A second series at 30,000/s had 1.2 to 13 cores of steal time, and each of its six runs failed 16,000 to 750,000 requests, with and without a
bounded prefault and on warm memory too. The least was a cold run with equal time for reads alone.

One run of the final code at 30,000/s, with all three SDKs on partly cold memory and without steal time, failed no request. Its send delay had a p99 of 4.0, so its latencies do not count. The healthy p99 was 106, and
the longest commits of a kill, a pause and a rolling restart were 546, 742 and 602.

The goals of 300 ms and 1.5 times the healthy p99 are missed by the capacity of these nodes. With one of five stopped, the handover left a survivor up to 8 of the 20 leaderships instead of 4, and the balancer then moved one or two per 0.5 s.
The suspicion that a cold node receives too many was wrong: in two examined restarts, the last restarted node had 1 to 5 right after the next one had stopped.

## No gain in capacity

Nothing here changes the limits of `fleet` and `streams` in [cpu-per-commit.md](cpu-per-commit.md#second-pass). Variants took turns of 300 ms in two runs of `streams` at 200,000/s, but with 4.3 and 14 cores of steal time. So they neither
show nor rule out a gain on a quiet host, and none was kept.

| Variant | Commit p50/p90 in the first run | p50 in the second |
| --- | --- | --: |
| As built | 10.5/27.7 | 24.5 |
| `sched_yield` after each send | 12.7/31.3 | |
| No interval between rounds | 11.4/24.6 | |
| The event loop has a thread of its own, with a nice value of -10 | 10.2/26.3 | |
| That, and it does not yield to the tasks that it wakes | 9.7/24.1 | 24.9 |
| That, and the same for the WAL's writers | 10.0/23.1 | 24.1 |

Without a privilege, a node would have to lower the priority of all its other threads instead, which would then lose against any other process in its cgroup.

Fewer collections need less allocation. Of a node's allocated bytes under `fleet` at 10,000/s, a quarter are `bytes.Clone`, an eighth raft's copy of each proposal, and about a third the messages and frames of the rounds. No other site has 4%.
