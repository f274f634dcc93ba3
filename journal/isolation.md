# Isolation from large commits and large reads

## Problem

A flood of 16 MiB commits gave small commits a p99 of 170 to 200 ms, and with open-loop load seconds. A large commit was one
log entry, so everything behind it waited for its copies, its transfer and its sync: in its partition, on the peer
connection and in the shared WAL. A commit of 1 to 4 MiB itself took 43 ms, most of it compression on one core.

## Method

`benchmarks/isolation.sh` runs `append` at 10,000/s and, from a second process with 10 cores, a disturbance. The cluster is
that of `benchmarks/local.sh`: 3 nodes of 4 cores on one 32-core AMD EPYC VM, loopback, one shared disk, prefaulted memory.
Runs last 6 s after 3 s of warm-up and alternate. "Before" is `dbfa78a`, whose commit path is the first release's, and "after"
is `dd60d10`. Ablations are "after" with one change switched off. Cells list each run, in ms; * marks more than 10 s of steal
time. No run had an error or a violation.

| Disturbance | Small commits, p99: before | After | The disturbance's own p50: before | After |
| --- | --- | --- | --- | --- |
| `--workload upload` (10 commits/s of 16 MiB) | 22.8, 17.8, 18.9 | 4.6, 4.5, 3.3 | 248, 254, 243 | 104, 106, 98 |
| The same with `--rate 25 --payload random` | 4,522*, 4,227*, 2,703 | 10.3*, 7.0, 6.3 | 24.5*, 25.0*, 26.7 commits/s | 10.8*, 14.2, 18.1 commits/s |
| The same with `--rate 40`, text | | 7.9, 8.3 | | 34, 38 commits/s |
| `--workload agent` (commits of 1 to 4 MiB) | 8.8*, 3.8, 3.2 | 10.6*, 3.4, 2.8 | 57*, 43, 44 | 39*, 22, 21 |
| `--workload history` (20 reads/s of about 15 MB) | 4.5, 12.4*, 3.9 | 2.4, 6.7*, 2.1 | 62, 82*, 58 | 24, 32*, 22 |

## Fragments

| Option | Result |
| --- | --- |
| A second peer connection and WAL for large entries | Not built. The partition's log is ordered, so its small commits would still wait. |
| The payload goes to the replicas outside Raft, and the entry refers to it | Not built. It needs its own durability, catch-up, repair and erasure. |
| Fragment entries and a final record | Chosen. Snapshots, catch-up, splits and erasure need no change if a seal never separates them. |

Without fragments, `upload` gives small commits a p99 of 33*, 20.6 and 16.5, and takes 109*, 90 and 84 itself. So fragments are
the whole gain in isolation, and cost a large commit about 15 ms.

**The cost is throughput under a flood.** The old code kept up with 25 incompressible commits per second, on the one disk
that all three nodes share, while small commits took seconds. The window now yields at 14 to 18 per second
(240 to 300 MB/s), and the excess waits in the clients.

A fixed window of 2 fragments had p99 5.6 at 15.1 commits/s, and the adaptive one 6.0 at 16.7 (one run each): almost no
difference on loopback. The adaptive window stays because 256 KiB per round trip would allow only 25 MB/s with 10 ms syncs.
That case and a real network are not measured.

The simulation draws the fragment size (256 bytes, 4 KiB or the default), and machines with an old binary that are upgraded
during the run. It found one gap: a partition whose only uncommitted entries were fragments did not count as stalled, so it
proposed further writes instead of refusing them.

## Compression in frames

A profile of the sender had 72% in Zstandard, at about 130 MB/s per core. Frames of 256 KiB are compressed and decompressed in parallel,
and need no new codec, because the first release's decoder accepts concatenated frames. Without them `upload` takes 260
instead of 102 (one run each), and small commits are unaffected.

The ratio on the benchmark's text falls from 2.43 to 2.40. Repetitions more than 256 KiB apart are no longer found: on excerpts
that repeat one 570 KB book (`BenchmarkLargePayload`, 15 MiB) it falls from 8.9 to 3.4. The library's own concurrent mode keeps
one frame and an overlap, but its output can be decompressed only on one core, which every leader must do to validate it.

Wrong guess: half of the decompression time is in the library's "safe" routine, which it uses when the output has no spare
capacity. With spare capacity it used the other routine, and was no faster (63 and 87 us against 60 and 94 for 60 KB).

A node lets such steps use half of its processors. Go polls the network only on an idle processor or after 10 ms, so yielding
does not help once all are busy. With the SDK's frames the bound showed no effect: all 4 processors gave p99 8.3 in the text
flood (one run). Threads of low priority were not tried: a garbage collector pause waits for them.

Converting HTTP bodies above 1 MiB from and to JSON is under the same bound. With 24 throwaway closed-loop clients that commit
16 MiB in base64, small commits had p99 64, 64, 26 and 29 without it, and 29, 36, 19 and 33 with it; the first release had 3,736.
Other jobs saturated the machine in these runs and the load generator lagged by up to 12 ms (20 ms with the first release), so they only suggest a gain.

## Reads

| `history` | Read, p50 | Small commits, p99 |
| --- | --- | --- |
| Before | 62, 82*, 58 | 4.5, 12.4*, 3.9 |
| The node sends stored payloads, and the Go SDK decompresses them in parallel | 32, 35*, 27 | 2.5, 6.1*, 2.3 |
| The SDK also requests the next page first | 24, 32*, 22 | 2.4, 6.7*, 2.1 |

Other clients still get plain messages, which the node decompresses.

## Left

- A large commit passes compression, transfer, validation and replication one after another. Overlapping them needs a streaming request.
- Small commits to the *same* session wait for a large one, as their order requires.
- Fragments were not measured between machines.
