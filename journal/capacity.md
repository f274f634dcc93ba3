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

## Not tried

- Pooled peer frames. They are half of the allocated bytes, but raft, the WAL and the log all hold references to them.
- An encoder for the static table without the library's histogram, which is 4.5% of the load generator's CPU.
- One system call for a WAL write and its sync.
