# Capacity of three nodes

## Problem and result

After [data-plane.md](data-plane.md), three targets were open for 3 nodes of 4 cores. All three are still missed.
Pairs are p50/p99 in ms, and CPU is that of all nodes per commit. Each pair is one run of 9 s, alternating with `8847d78`
or a close ancestor, on loopback with one virtio disk and 24 GiB prefaulted. No rate was held for 60 s.

| Load | Target | Before | After |
| --- | --- | --- | --- |
| `fleet`; sync 0.4 ms | p99 3, 133 us | 2.2/4.7, 2.0/3.6, 2.0/3.7; 162 to 170 us | 2.0/4.1, 2.0/3.6, 2.0/4.1; 151 to 153 us |
| `append`, 1,000 clients, 150,000/s; sync 0.7 ms | p99 10 | 5.7/15.7; 57 us | 5.1/14.8; 55 us |
| `append`, 4 clients, 200,000/s; sync 0.6 ms | p99 10 at 400,000/s | 3.6/9.6, 3.1/7.8; 40 us | 3.8/9.5, 3.4/7.6; 33 to 34 us |
| The same with 8 clients | | 4.3/10.7, 3.9/9.3; 35 to 37 us | 3.7/8.6, 3.8/9.5; 35 us |

The generator's p99 delay was 1.0 ms with 1,000 clients, and the first runs with 4 clients had 0.3 to 0.4 cores of steal time.
`73c4f65` had 3.1/10.5 and 46 us at 200,000/s, in one run.

The worse runs had other tenants on the host. With 2 to 3 cores stolen, 200,000/s had 5.5/14 before and 5.8/17 after. With 5
to 9, both versions refused a large part of 150,000/s from 1,000 clients. With 0.7 to 1.9, offers of 250,000, 300,000 and
400,000/s completed 242,000, 286,000 and 247,000/s, with p99 of 0.5 to 9 s. No run above 200,000/s had both the disk and a quiet host.

## Roofline

A commit is 1,130 bytes in each of three WALs. Three `dd oflag=direct,dsync` that overwrite files on the shared disk:

| Write size | 16 KiB | 128 KiB | 512 KiB | 1 MiB |
| --- | --- | --- | --- | --- |
| Latency in ms | 0.29 | 0.33 | 0.75 | 1.36 |
| Total GB/s | 0.17 | 1.2 | 2.1 | 2.3 |

- **Disk.** 2.3 GB/s would be 680,000 commits/s. The nodes reached 1.15 to 1.28 GB/s, with syncs of 1.4 to 3 ms, while
  3 of their 12 cores were idle. With the data on tmpfs they complete 400,000/s at 6.8/36. So the disk path bounds the
  throughput, but at 55% of the device's rate. We did not separate the steal time from the WAL's own copy and checksum.
- **CPU, few clients.** That tmpfs run took 23 us per commit and 9.6 cores, so 12 cores bound the rate at about 520,000/s.
  A faster disk alone does not give p99 under 10 ms at 80% utilization.
- **CPU, 1,000 clients.** A connection has 50 commits/s, so nothing batches. Sending the response is 27% of the profile,
  and receiving and polling are 11%: 21 of 56 us are the kernel's price for one request. 12 cores bound the rate at about
  215,000/s, and the target needs 72% of them. 110,000/s had 2.6/6.2 over 54 s, across the variants below.

At 300,000/s, before these changes, a node's profile was: event loop 25% (propose 10, apply 9), decoding and validation 19%,
reading clients 9%, the Go scheduler 9%, peers 9%, flush and upload 11%, WAL 7%. Copies and checksums were 14% across all
of those. No remaining item is large, and the hardware is not shown to be the limit.

## Each change by itself

Separate runs could not resolve these: equal configurations gave 5.1/14.2 and 4.3/11.8, and latency followed the steal
time. So one run switched among the variants every second, with 6 to 10 seconds for each. The figures are medians of those
seconds on a quiet host, and CPU is that of the nodes' cores in `/proc/stat`, which reads about 10% lower than above.
The p99 of such seconds varies too much to compare.

| Change | Load | p50, CPU without | With | Decision |
| --- | --- | --- | --- | --- |
| Short reads from memory run on the intake's next pass | `fleet`, twice | 1.90, 145; 2.02, 153 | 1.86, 133; 1.92, 138 | Kept; a read's p99 rises by 0.2 ms |
| Streams of small batches stay in the paced rounds | 160,000/s | 2.70, 41.4 | 2.49, 33.1 | Kept, up to 51 MB/s per stream instead of 13 |
| Index lookups of 32 sessions overlap their cache misses | 160,000/s | 2.85, 42.3 | 2.70, 41.4 | Kept; near the noise |
| `sendto` and `recvfrom` instead of `write` and `read` | 110,000/s, 1,000 clients | 2.66, 58.4 | 2.54, 57.6 | Kept; near the noise |
| Followers index entries off the event loop | 160,000/s | 2.70, 41.4 | 2.69, 43.2 | Removed: `9155221` |
| The same | 110,000/s, 1,000 clients | 2.54, 57.6 | 2.62, 58.0 | |
| Followers apply at the end of the iteration | 160,000/s | 2.82, 42.3 | 2.70, 41.4 | Removed: `9155221`; too little for a change of raft's order |
| Acknowledgments leave before large proposals | 160,000/s | 2.74, 41.1 | 2.70, 41.4 | Removed: `9155221` |
| Rounds at 0.15 of the replication latency instead of 0.4 | 110,000/s, 1,000 clients | 2.54, 57.6 | 2.50, 61.3 | Rejected |
| Four readers and four senders instead of two | The same | 2.54, 57.6 | 2.60, 59.6 | Rejected |
| Syncs overlap after 250 us instead of 700 | 160,000/s | 2.70, 41.4 | 2.86, 43.1 | Rejected |
| The SDK coalesces for 1 ms instead of 0.2 | 160,000/s | 2.70, 41.4 | 2.66, 40.2 | Rejected; a quarter of the calls in flight ends the wait |
| The event loop's thread at nice -15 | 160,000/s | 2.70, 41.4 | 2.55, 45.1 | Rejected; it also needs a privilege |
| The event loop writes 16 responses itself instead of 6 | `fleet`, twice | 1.86, 133; 1.92, 138 | 1.88, 128; 1.93, 136 | Not adopted without a run between VMs |

The variant with paced streams had larger limits than the final code, also for peers. The first table has the final gain: 15%
of the CPU with 4 clients, for 0.2 to 0.4 ms more at the median, and none with 8, whose streams were already paced.

At 270,000/s, with 2 cores stolen, the followers' indexer gave a p50 of 7.9 against 8.0 to 9.5 for the other variants. It may
pay on nodes with more cores, where the event loop saturates first. Whole partitions on separate loops were not built.

## Wrong guesses

- **That validation could be cheaper.** The static Huffman table allows three symbols per lookup. In Go (`6450639`) that took 2.0
  to 2.2 us for 1,550 bytes, and the library's assembly takes 1.75 to 1.85. The content hash needs the decoded bytes.
- **That the event loop should answer reads itself.** On a noisy host that saved 15% of the CPU, but p50 rose from 2.5 to 3.1.
- **That an event loop library might be faster.** An echo server with 1,000 connections and 10,000 requests/s of 1,100 bytes,
  on a busy machine, took 28 to 32 us per request with `internal/poller` and 30 to 31 with gnet 2.10.2. Medians were 0.17 to 0.21 ms
  for both, in three runs each.

## Not tried in the first pass

- Pooled peer frames. They are half of the allocated bytes, but raft, the WAL and the log all hold references to them.
- An encoder for the static table without the library's histogram, which is 4.5% of the load generator's CPU.
- One system call for a WAL write and its sync.

## Second pass: more partitions, the fair queue and the disk cache

The question was whether these features had cost capacity since `51fb73e`. Three of the first four series of runs lost up to 28 of
32 cores to other tenants, so only counts from them are reliable. The fourth was quiet. Each pair is one run of 10 to 17 s.

| Load | `51fb73e` | `2c0e363` |
| --- | --- | --- |
| `fleet` | 2.2/7.3, 169 us, 54 allocations; first on its machine, with 0.5 cores stolen | 2.5/8.7, 155 us, 71 allocations; sync 0.60 ms |
| The same without the copy to the disk cache | | 2.3/4.6, 152 us; sync 0.41 ms |
| The same with that copy at 100 MiB/s instead of 256 | | 2.2/7.9, 150 us; sync 0.52 ms |
| `append`, 1,000 clients, 80,000/s | 2.3/4.2, 73 us; sync 0.43 ms | 3.3/11.3, 73 us; sync 0.85 ms |
| `append`, 4 clients, 180,000/s, where the copy is off | 2.9/6.4, 34 us | 3.4/8.0, 34 us; the cause is unknown |
| Three idle nodes, in % of a core, in an earlier series of runs | 0.71, 0.77, 1.11 | 0.78, 0.80, 1.18 at `95081dc` |

CPU per commit has not regressed, but p99 has. No capacity target was reached.

Smaller cache writes are the likeliest remedy, and are untested in the product. On a busy machine, a loop of 16 KiB writes and
syncs had a p99 of 0.38 ms by itself. Beside three writers of growing files it had 0.82 with writes of 256 KiB at the cache's
rate, 0.77 at 0.4 times that rate, and 0.47 with writes of 64 KiB at the lower rate. Overwrites of 256 KiB gave 0.59.

| Change | Its own effect | Decision |
| --- | --- | --- |
| A busy selector yields every 6 ms, so the runtime's monitor thread does not take its processor | `fleet`, switching each second in three noisy runs: 1.09 to 0.78, 1.28 to 0.94 and 1.14 to 1.01 context switches per commit; 168 to 159, 159 to 155 and 165 to 165 us | Kept. In the first run the WAL writer yielded too. |
| The descriptor table grows at the start | Each doubling had blocked for 25 to 35 ms. First commits of 1,000 clients: p99 of 172 against 197 with nodes of `51fb73e` | Kept |
| A new Go client opens two connections for its first commit instead of four | 172 to 147, in different series of runs | Kept |
| `estimateWork` and the decoding of an entry allocate less | 0 allocations instead of about 5, and 1 instead of 4; not timed | Kept |
| Maintenance polls of all partitions are aligned | Idle: 14% fewer system calls, 11% less CPU | Kept |
| An idle node rarely parses `/proc/stat` | It was 6% of the idle profile | Kept |
| io_uring, in a C program with 960 loopback connections | A send takes 5.07 us by itself, 4.68 in batches of 4 and 4.33 in batches of 32; a receive 0.84, 0.87 and 0.74 | Not built: it saves under 1 us of 73. The cost is in TCP, not in entering the kernel. |
| `RWF_DSYNC` instead of a write and a sync | `fleet`: 165 against 168, 165 against 155, and 150 against 165 us | Unresolved; this disk has no FUA |
| Proposals wait for the running sync, and share its acknowledgments' packets | 153 against 155, and 148 against 165 us | Unresolved; it adds a wait |
| Rounds 1.75 times as far apart | 151 against 168, 153 against 155, and 159 against 165 us | Rejected; it adds a wait, and is far from 100 us |
| Peer frames in a reused ring, without lifetime tracking, as a bound for pooling | Saturated `append`: 30.0 against 29.9, 38.9 against 38.0, and 36.2 against 39.5 us | Unresolved |
| The event loop writes peer frames of up to 256 KiB itself | 29.3 against 29.9, and 38.0 against 39.5 us | Unresolved |

Several event loops per node were not built. At 250,000/s the loop took 27% of a node's profile, or 0.7 cores, so it would
saturate near 350,000/s. The WAL's share of the device's rate was not raised.

The copies from the WAL to the disk cache raise the healthy p99 of `fleet`. On a loaded machine, the p99 of the median second was:

| Variant | Runs, in ms |
| --- | --- |
| As built | 6.8, 4.9, 11.1 |
| No copies | 2.6, 3.3 |
| Only their reads of the WAL | 6.3 |
| Followers keep entries in memory until the copy, and write 64 KiB at a time at 100 MiB/s | 4.6, 5.4, 3.4 |

So the followers' unpaced direct reads matter, and not only the writes as we had assumed. The last variant's p99 over whole runs did not
differ beyond the noise, and it was not adopted. It needs alternating runs on an idle machine.

Wrong guesses:

- That a p99 of 5 s beside a median of 13 ms was starvation in the fair queue. The hottest sessions of `append` make 100
  sequential commits per second, so their queue in the load generator grows above 10 ms per commit.
- That prefaulting the machine's memory caused the steal time. The series of runs without it was the worst.

## Third pass: the cost of the disk cache

All figures are p99 in ms, from single runs of 10 to 30 s with 24 GiB prefaulted and at most 0.2 cores stolen. Equal configurations
differed by up to 0.4 between series of runs. Each row includes those above it.

| Variant | `fleet` | `append`, 1,000 clients, 80,000/s |
| --- | --- | --- |
| `51fb73e` | 3.3, 3.5; 4.2 on a busier host | 4.3, 4.6 |
| No copies, for comparison | 3.7; 5.3 on that host | 4.6, 4.9, 5.0 |
| As built (second pass) | 8.7 | 11.3 |
| Followers keep their entries in memory; copies at twice the inflow, in writes of 256 KiB | 4.7 | 8.1 |
| Writes of 64 KiB | 4.3 | 7.9, 8.2 |
| The copy starts at the seal, does not sort, and paces its processor time; an index without pointers; writes of 128 KiB | 5.4 on the busier host | |
| Selectors yield while the collector marks | 4.2 | 6.1 |

The first cause was read amplification. One read of the WAL spans the gaps between a group's entries, so each of a node's four
followers read the whole WAL, in requests of up to 4 MiB. A node now reads nothing from its disk under either load.

To find what remained at 80,000/s, we removed one part at a time from the variant that had 8.2:

| Removed | p99 | Collections of three nodes in 11 s |
| --- | --- | --- |
| The writes | 7.9 | 15 |
| The sync after each memtable | 8.8 | 14 |
| File growth, with a cache of 256 MiB | 6.8 | 16 |
| The index | 7.5 | 15 |
| The heap limit | 7.7 | 5 |
| The writes, the index and the heap limit | 6.2 | 6 |
| The whole copy | 4.9 | 6 |

**Wrong guess: that the disk was the rest.** Without any write the p99 hardly changed. The copy ran on a processor for a whole batch of
4 MiB between pauses. The kept entries raised the live heap from 200 to 550 MB, which made collections more frequent, and the index
lengthened their mark phase. Starting at the seal lowered that heap to 390 MB. The four changes of that row were not timed separately.
Writes of 128 KiB are a compromise, decided on paper: at 1 ms per write, 64 KiB would limit a network disk to 64 MB/s.

| Other option | Result |
| --- | --- |
| Copies at 1.3 times the inflow, in writes of 64 KiB | 8.9 at 80,000/s. They fell behind, so the followers' memory overflowed and they read the WAL again. |
| Copying every few MiB as they are applied | Rejected on paper: almost one extent per commit, so the index would hold minutes instead of the life of a session. |
| Keeping WAL segments instead of copying | Rejected on paper: one index entry and one disk read per commit, and the WAL could not reuse its files. |

The allocations that were added since `51fb73e` are mostly those of raft's messages, in a profile of `fleet`. A loaded cluster of three
nodes now has six partitions instead of three, and each round has messages for each.

Idle mark workers do not steal goroutines, so one that a selector woke before sleeping in the kernel can wait for the runtime's monitor
thread. With `GOGC=40`, which makes collections frequent, the yield changed p99 and p99.9 from 6.8 and 16.5 to 6.0 and 11.5, in one pair.

### Result

Alternating runs with a warm-up of 3 s, as p50/p99. The first had 0.4 cores stolen, and the others at most 0.2.

| Load | `51fb73e` | `0403f49` |
| --- | --- | --- |
| `fleet`, 60 s; sync 0.36 ms | 1.9/3.6, 1.8/3.3, 1.8/3.4; 145 us; 1,175 MiB | 2.1/4.4, 2.0/3.9, 2.0/4.0; 149 us; 1,259 MiB |
| `append`, 1,000 clients, 80,000/s, 10 s | 2.7/5.5, 2.3/4.3, 2.3/4.2 | 2.9/6.7, 2.9/5.8, 2.9/6.5 |
| `append`, 4 clients, 180,000/s, 10 s | 3.1/7.2 | 4.6/12.2 |

**All three are still worse than `51fb73e`.** Under `fleet`, a mark phase takes 19 ms instead of 10 and recurs every 5 s instead of 6.5.

The last row exposed a mistake: with the inflow averaged over 5 s, the copies continued for the first 4 s of a load that should stop
them. A variant with three partitions had 82 in that state, so it did not tell what the partition count costs. With an average over 1 s
(`3e376d8`), one run had 3.7/10.1, and one of `fleet` 2.1/4.4. In an earlier sitting without copies, 180,000/s had 3.4/7.8 with six
partitions, 3.0/7.2 with three, and 2.8/6.6 at `51fb73e`. The rest of that difference is unexplained.

## Load and client count at 38ba305

One series measured the points of the latency plot, in the order below, with 24 GiB prefaulted once before it. `fleet` ran for 3 minutes and
`append` for 10 s. Steal time, sync time and CPU cover 170 s and 8 s of those. No request failed, and verification found no violation.

A run is valid if the p99 of the generator's send delay is at most 1 ms. Only the three bold runs are, and only they are in the plot.

| Workload | Clients | Commits/s | p50/p99 | Send delay p99 | Steal time, cores | Sync, ms | CPU per commit, us |
| --- | --: | --: | --- | --: | --: | --: | --: |
| `fleet` | 1,000 | 30,000 | 9.2/782 | 32.1 | 9.1 | 1.02 | 169 |
| `append` | 1,000 | 10,000 | 4.0/15.1 | 2.9 | 4.0 | 0.68 | 270 |
| `append` | 1,000 | 30,000 | 3.7/17.9 | 2.3 | 4.9 | 0.70 | 132 |
| `append` | 1,000 | 60,000 | 5.5/14.1 | 1.6 | 4.9 | 1.14 | 90 |
| `append` | 1,000 | 80,000 | 10.4/176 | 2.6 | 8.1 | 2.17 | 78 |
| `append` | 1,000 | 120,000 | **3.8/8.6** | 0.6 | 0.2 | 0.50 | 61 |
| `append` | 4 | 30,000 | **1.6/3.1** | 0.7 | 0.0 | 0.35 | 118 |
| `append` | 4 | 100,000 | 3.6/12.1 | 1.5 | 1.0 | 0.68 | 48 |
| `append` | 4 | 180,000 | 4.5/30.2 | 1.5 | 1.0 | 0.69 | 34 |
| `append` | 100 | 30,000 | 2.5/10.8 | 1.5 | 2.0 | 0.58 | 122 |
| `append` | 5,000 | 30,000 | **2.2/5.6** | 0.6 | 0.6 | 0.46 | 132 |

In `fleet`, the first 14 windows of 10 s had a p99 of 11.6 to 1,024, and the last four 6.0, 6.0, 6.0 and 6.9. Even those are above the 3.9 to 4.4
of `0403f49`. Steal time was not sampled by window, so **this series neither shows nor excludes a regression of `fleet`.**

The other figures of that run follow. Delayed requests arrive in larger batches, which may have lowered the counts per commit.

| Measure | Result |
| --- | --- |
| Tail read p99 | 745 ms |
| CPU of all nodes | 5.1 cores |
| Per commit | 4.5 system calls, 1.0 context switches, 3.8 packets, 11 KB in 50 allocations |
| Store writes of all three nodes | 4.3 PUTs/s |
| Age of each node's oldest unflushed commit, near the end | 10.8 s |
| Largest resident memory of a node | 1,380 MiB |
