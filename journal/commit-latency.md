# Commit latency

The goal is p99 under 10 ms at 30,000 commits/s, and 300,000 commits/s on 3 nodes of 4 cores. The first holds on one
quiet machine and not between VMs; the second is missed by half. [docs/performance.md](../docs/performance.md) has the
method and the final figures. The baseline `v0.1.0` is `24f8488`. Pairs are p50/p99 in ms, from single runs of about 10 s.

## One machine

At `847f841`, without prefaulting:

| Attempt | `remnant` | `append`, 200,000/s | Decision |
| --- | --- | --- | --- |
| Default | 1.68/6.05 | 3.94/89 | |
| No direct acknowledgment | 1.66/6.72 | 4.08/31 | No visible effect on loopback |
| 3 entries in flight instead of 16 | | 3.81/496 | Rejected |
| Transparent huge pages forced on | 1.34/3.39 | 2.58/11.2 | Kept: `internal/hugepages` requests them |

That commit also gave 3.82/8.58 with 2 ms syncs, 1.31/5.38 for `agent` and 2.46/43 at 100,000/s. At 300,000/s the load
generator saturated its 8 cores. The first seconds were the worst, while the heap and the WAL grow.
An earlier profile at 185,000/s had the event loop at 88% of a core, a third of it in map lookups; `fb2aa43` replaced them.
The huge page request has no valid ablation of its own, and its 200,000/s run (4.90/21) did not match the forced setting's.

Later, with prefaulting and a quiet host:

| Attempt | `append`, 150,000/s | Conclusion |
| --- | --- | --- |
| Default | 3.06/9.34; another series of runs 3.50/10.8, 2.56/7.04, 2.58/6.98 | |
| Data on tmpfs | 1.10/5.09 | The disk is the largest item. |
| No garbage collection (`GOGC=off`, 12 GiB limit) | 3.79/20.5 | Wrong guess that collections make the tail. A growing heap costs more. |
| `GOMAXPROCS=8` on 4 cores | 2.35/6.53 | 0.5 ms less p99 in one run, for 15% more CPU. Not adopted. |

At 300,000/s the syncs average 5.6 ms and the cluster completes 249,000/s. On tmpfs it keeps up, but at 5.6/268 with
9.7 of 12 cores busy, so a faster disk alone does not give ten times the best peer's rate. No fix followed from this.
A node's profile under overload (contended host) has no dominant function: the event loop 25%, request intake 22% (13% of
the total validates compressed payloads), flush 10%. By leaf function: system calls 20%, copies 10%, CRC 5%.
Next to try: cheaper payload validation, and one disk per node.

The hottest sessions of `append` get 100 commits/s with one in flight, so they queue without bound once the mean latency
nears 10 ms. That is the likely reason why p99 jumps from tens of milliseconds to seconds.

## Runs lost to the host

Three of five series of runs had other tenants taking up to about half of the VM's cores, and syncs took up to 28 ms. We first blamed
first-touch page faults, but prefaulted series of runs had it too. Record steal time with each run, and stop early when it is high.
These runs support no comparison:

| Attempt | Result | Steal time (s) |
| --- | --- | --- |
| 200,000/s, default, 22 s | 11.5/1,417 | 150 |
| `GOMAXPROCS=8` | 12.8/2,802 | 68 |
| `--disk-cache 0` | 9.7/684 | 56 |
| `GOMEMLIMIT=2GiB` | 20/4,489 | 94 |
| 175,000/s, default | 64,000/s completed | 443 |
| 150,000/s, default | 91,000/s completed | 241 |
| Appends that carry only a commit index are sent | 87,000/s completed | 254 |
| No huge pages | 82,000/s completed | 275 |
| Random payloads | 119,000/s completed | 146 |
| TLS | 99,000/s completed; `remnant` 7.2/27.4 | 327 for both |
| PostgreSQL at 60,000/s | 469/2,084 | About 70 |
| Valkey at 10,000/s | 9.1/170 | At most 25 |

etcd 3.4.16 and NATS did not come up in that series of runs; we did not find out why. Compression has no ablation. Random payloads,
which are stored uncompressed, give 2.40/7.01 at 100,000/s against 2.16/5.44 for text in another series of runs.
The tail with 500 clients (2.1/18.6) is not explained.

## Between VMs

5 servers and 3 clients of 4 cores, `remnant`, 11 s runs, the best of the three clients. Runs of one configuration vary by 20%.

| Attempt | p50/p99 |
| --- | --- |
| 10 partitions | 6.2/18.1, 6.9/17.7 |
| No direct acknowledgment | 8.1/20.6 |
| `GOMAXPROCS=2` | 7.2/20.0 |
| 5 partitions (now the default, and used below) | 6.3/15.4 |
| 3 entries in flight | 6.3/15.3 |
| The client sleeps 0.7 ms after each send | 7.7/18.8 |
| That, and 0.25 ms of sleep per event loop iteration | 7.9/17.3 |
| That, and no direct acknowledgment | 7.9/18.3 |
| That, and 4 entries in flight | 6.7/15.6 |
| That, with `append` instead of `remnant` | 6.0/13.8 |
| The client sleeps 1.5 ms | 6.8/14.8 |

"That" is the client sleep of 0.7 ms. Sleeping to form larger batches gains nothing beyond the variation. A server spent 38%
of its 4 cores in the kernel, the network tunnels took one core, and qcommit took 1.2 with no dominant function (system calls
19%). Proposal to commit averaged 4.0 to 4.8 ms with a sync of 1.0 ms. A p99 under 10 ms is missed. The 2-hop path for a single writer
does not meet it either: see [two-hop.md](two-hop.md).

## Five minutes of `remnant`

Short runs never reach a compaction, which starts after about 85 s. Two 5-minute runs at `35d5388` or its parent:

| Machine | p50 | p99 | Windows of 10 s | Generator lag, p99 |
| --- | --- | --- | --- | --- |
| Shared, not prefaulted | 1.75 | 11.2 | 5.5 to 42; 15 of 30 at 10 ms or more | 4.7 |
| Quiet, prefaulted | 1.38 | 4.96 | 3.2 to 8.8 | 2.9 |

The guess that compaction causes the slow windows was not confirmed: in both runs, slow windows also precede the first one.

## From 150,000 to 180,000 commits/s

The sections above describe the first release. PostgreSQL 18.6, tuned, holds 60,000 to 75,000/s, so our earlier ratios were too high.
The disk alone does 3 GB/s, but under load its one queue and the event loop both add waits. Pairs are p50/p99 from single 12 s
runs. Equal configurations differ by up to 30%, so small differences prove nothing.

| Change, by itself | Without | With | Decision |
| --- | --- | --- | --- |
| The SDK coalesces a busy stream (240,000/s) | 4.0/16 | 2.9/12 | Kept; a longer wait gained nothing |
| Two more Go processors (240,000/s) | 4.7/21 | 4.2/14 | Kept from 4 cores on; four gained nothing |
| No direct acknowledgment (220,000/s) | 4.5/20, 6.8/40 | 4.5/16, 6.2/26 | Kept above 40% loop utilization; that rule alone saved only CPU |
| No disk cache writes (220,000/s) | 4.0/14 | 3.1/14 | Kept above 100 MB/s of WAL |
| Prefaulting the heap (`remnant`, noisy host not prefaulted) | p99 22, 13 | 7.6, 7.3, 4.8 | Kept |
| Huge pages and prefaulting (220,000/s) | 5.0/70 | 3.6/12 | Kept |
| Compression (220,000/s; `remnant`) | 4.5/22; 1.5/5.2 | 3.6/12; 1.5/3.6 | Kept |
| Overlapping syncs (`remnant`, 2 ms syncs) | 5.1/7.1 | 3.8/5.2 | Kept |
| Dropping commit-only appends (220,000/s) | 3.6/14 | 3.6/12 | Kept; within the noise |
| Acknowledging without the leader's sync (220,000/s) | 3.4/12 | 3.3/11 | Kept; no gain while all disks are equal |
| Background threads under `SCHED_IDLE`, 8 processors (220,000/s) | 4.0/14, 3.9/18 | 3.7/16, 3.1/11 | Rejected: a starved thread can hold a lock or delay a collection |
| Collections 10 s apart (`remnant`, noisy host not prefaulted) | p99 4.8 | 22, 20 | Wrong guess: fresh memory costs more than collections |
| Prefetching hash slots; a huge-page WAL buffer; memtables of 128 MiB | | | Wrong guesses: no gain |

Pointer-free session IDs were not measured by themselves. A node's mark phase took 12 to 16 ms before and 5 to 8 ms after.
Still open: one slow second when the first compaction starts, with the heap at its limit. These changes were not compared
with the first release on 5 VMs, where the utilization rule and the larger payloads could cost latency.
