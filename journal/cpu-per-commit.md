# The CPU time of a commit

## Problem

Three nodes of 4 cores should complete 100,000 commits/s of `fleet` with a p99 under 10 ms. Release 0.4.0 did so only below 60,000/s, and
saturated near 90,000/s with a third of its cores idle.

**The idle third is the bursts.** For 250 ms of every 5 s, `fleet` sends 1.9 times its mean rate. In a profile of 100 ms intervals at 80,000/s, a
node used 2.8 cores between the bursts and 3.6 to 3.8 in them. A tenth of the commits are in a burst, so the target needs 190,000/s
on 12 cores: 63 us per commit, with the queues that full utilization brings.

Unless stated otherwise, figures are shares of one node's profile over 4 to 6 s, with the data on tmpfs and on a machine that was busy with other work.
Equal runs differed by 10% in CPU per commit there, so only shares can resolve a small change.

## Roofline

At 90,000/s before the changes, with 94 us per commit. Each commit has 1.2 requests, and no connection has enough of them to batch.

| Stage | Share | Lower bound |
| --- | --: | --- |
| Sending responses, in the kernel | 16% | 12 us per call, and 5 for a socket that is in the cache. On loopback that includes the client's side of TCP and its wake-up. |
| Receiving requests, in the kernel | 5% | One call per request |
| Decompression and hashes, to validate a commit | 5% | The library's assembly ([capacity.md](capacity.md)) |
| The rest of the pipeline | 12% | About 14 cache misses per request, of 260 ns each, are a third of this. |
| Reads without their send, with the store calls that they caused | 21% | Two or three index lookups and one partial decompression: about 7% |
| The event loop: evaluation, three applies, raft, frames | 17% | |
| Receiving large frames, and the WAL | 6% | Two copies and two checksums per replica |
| The Go scheduler, stack growth, the collector | 9% | |
| Flush and uploads | 5% | They can wait until a burst ends. |

The kernel alone takes 20 us of the 63. After the changes below, no function of this project has 1% of the profile.

## Each change by itself

| Change | Its own effect |
| --- | --- |
| The heap's goal stays at 85% of the soft limit | At the limit, an allocation first returned free pages to the kernel, and the next one faulted them in again. That was about 15% of the profile in bursts, and is gone. |
| The limit grows into spare memory, until collections are 5 s apart | At 80,000/s a collection ran every 1.6 s, and took 65 ms of CPU. It now runs every 3 to 5 s. A node then has 2.1 GiB instead of 1.3. Large requests do not count, so their floods keep the old bound. |
| The sender tasks answer all reads from memory, and tasks are reused | Stack growth fell from 2.0% to 0.4%, and the timers of reads from 0.6% to 0.2%. The share of reads with a task of their own fell from two thirds to about a quarter. |
| Frames of up to 4 KiB take no request memory | 1.1% in the pool's map and mutex |
| The proposed writes are a ring instead of two maps | Completing a proposal fell from 0.7% to 0.3%. With few clients the maps had taken 2.6%. |
| The prefetch of heads includes their extensions | Those two misses were 1.7% of `streams`. The gain was not measured. |

## What a round costs

The wrong guess was that raft and the second model of its messages make a round expensive. They do make two thirds and one third of about 195
allocations per commit at 3,000/s. But at 30,000/s on the real disk, with 189 us per commit, the shares of a round's work were:

| Part | Share |
| --- | --: |
| The WAL's writes and syncs, in the kernel | 8% |
| Sending and receiving peer frames, in the kernel | 8% |
| The Go scheduler, and the sleeps of the two pollers | 15% |
| raft: `Step`, `Ready` and `Propose`, with its copy of each entry | 5% |
| Encoding and decoding the messages and frames | 3% |

So a round is its six packets, its syncs and its wake-ups, and all of those shrink by themselves as rounds grow. In a burst, the loop's sends and sleeps
were 1% of the profile. Appends that carry only a commit index were already dropped. The following were therefore not built.

- **One model of the messages, or pooled ones.** At most 1.5% at low rates. raft keeps pointers into a message, and a queued frame outlives its iteration.
- **Fewer copies of a payload.** All copies of a node are 4%, and the leader's are about a third of that. raft's own copy cannot be avoided through its interface.
- **Three partitions instead of six.** It would halve the last two rows, and nothing in a burst.

## No gain, or too little

| Attempt | Result |
| --- | --- |
| Loading the objects of 16 connections in a tight loop, before a pass and before the sends | The pipeline's own functions fell from 9.8% to 9.0%, with 2.7% in the loads. Removed: it needed `unsafe` and a hook in each transport. |
| A cheaper congestion control than BBR | Not tried again: BBR's functions are 0.4%. |
| Avoiding the acknowledgment that a receive sends | 1.7%, but only for a connection with two unanswered requests, so it falls with the latency. |
| Fewer log entries, to shorten the mark phase | A wrong guess. Entries were about 25,000 of 250,000 live objects. |
| Sending the first commit of a tail read whole, for the client to cut | Not built: 1.3% on the node, which the client would pay, and a change of three SDKs. |
| Profile-guided optimization, from profiles of `fleet` and `streams` | No gain beyond the noise in the five pairs below. Not adopted: it also recompiles every package. |
| Rounds at least 1 ms apart above 10,000 requests/s per node | The same. Not adopted. |

## Result

**Both targets are missed.** These runs had an idle machine of 32 cores, with loopback and 48 GiB prefaulted: 3 nodes of 4 cores, the store on 2, and 18 generator
processes on 18. Each is 15 s after a warm-up of 10 s, with timeouts of 2 s. They include the changes to the caches and the pacing of bursts. Each cell has the run without
and then with profile-guided optimization, which alternated. No answer was wrong.

| Offered commits/s | Data | Round interval | Commit p50/p99, ms | Send delay p99, ms | CPU per commit, us | Steal time, cores |
| --: | --- | --- | --- | --- | --- | --- |
| 70,000 | Disk, syncs of 0.6 ms | Default | 3.8/14.0; 3.5/14.3 | 2.1; 1.8 | 107; 108 | 0.4; 0.1 |
| 70,000 | The same | At least 1 ms | 3.7/12.4; 4.4/14.7 | 1.6; 2.2 | 102; 108 | 0.1; 0.3 |
| 100,000 | tmpfs | Default | 4.7/48; 3.6/29 | 5.6; 4.3 | 86; 84 | 1.0; 0.0 |
| 100,000 | tmpfs | At least 1 ms | 4.0/30; 4.4/29 | 3.2; 3.3 | 81; 84 | 0.1; 0.2 |
| 180,000 | tmpfs | Default | 155,000/s; 159,000/s complete | 14; 15 | 70; 67 | 0.0; 0.0 |

- No request failed at 70,000 and 100,000/s. Most seconds without a burst had a p99 of 5 to 12 ms at 70,000/s, and those with one 13 to 23.
- **No run is valid as a measurement of latency**, because the generator's send delay has a p99 above 1 ms. The latencies are upper bounds. A generator spends about 100 us per commit,
  a third of it in the kernel, so a burst of 190,000/s needs all of its 18 cores. Showing the target takes more cores for the clients.
- The nodes are a limit too. Saturated, they complete 157,000/s on 11 cores, which is below the 190,000/s of a burst.
- At 180,000/s a commit allocates 16 KB instead of 8. The cause was not examined. Waiting requests are copied and decoded twice, and reads may reach the store.
- Release 0.4.0 was not run in this series. It completed 79,000 to 94,000/s in an earlier one, on the real disk.

In a burst, the passes over the sockets with validation take 30% of the CPU, the reads 20%, the other sends 19% and the event loop 15%. A large step needs fewer TCP sends per commit, which only clients with several requests
per connection allow: `streams` takes 28 us per delta at 250,000/s, with its deliveries.

## The spare heap is removed

The heap's limit no longer grows into spare memory; `0306eec` has that code. A flood of large reads also allocates many small objects, and took a node to
1,540 to 1,610 MiB in about a third of the runs, above the cap of 1,536. Counting only cycles with a mean object below 2 KiB exceeded it in 3 of 6 runs.
Without the growth, 6 runs had 1,034 to 1,059. At 80,000 commits/s, collections are therefore less than 5 s apart again. The latency was not measured again.

## Second pass

### Roofline

These are profiles of three nodes on an idle machine, with the real disk. The `streams` column is at 400,000 deltas/s and 22 us per delta, in a defective build that encoded its pushes but did not send them. That of `fleet` has the busiest 0.5 s at 100,000/s.

| Stage | `streams` | `fleet` | Lower bound |
| --- | --: | --: | --- |
| Sends to clients, in the kernel | 16% | 19% | About 13 us per call. On loopback that includes the client's side of TCP, and the interrupt that wakes it. |
| Receives and `epoll`, in the kernel | 11% | 10% | One call per connection and round |
| Validation and admission | 14% | 15% | Decompression is a third of that of `fleet`. |
| The event loop | 22% | 14% | Three applies, each with a cache miss in a memtable |
| Completions and pushes | 10% | 2% | |
| Reads without their sends | | 17% | 7% from memory |
| Flush, WAL and the copy to the disk cache | 12% | 3% to 8% | |

**`streams` is bound by its packets, and not by its deltas.** The nodes take 8.3 cores at both 200,000 and 400,000/s, because they spend what is left on smaller batches. At 200,000/s each of the 456 connections has 440 requests
per second, so a round of 1 ms batches almost nothing, and a delta costs 2.2 packets. The cores are thus always about 70% busy, and a commit waits for one at each of its wake-ups.
With syncs of 0.96 ms, its mean times were 0.4 ms in validation, 0.3 before the proposal, 3.2 in replication, 0.3 in the apply and 0.7 before the completion. About 2.3 more passed in sockets, the queue of the senders and the client.

**`fleet` is bound by its bursts, and on the real disk also by that.** In a burst on tmpfs, a node completes 55,000 to 80,000 commits/s on 3.5 cores, and is offered 63,000. Three nodes share one virtual disk, for 340 MB/s of WAL, as much
for the disk caches, and the tail reads. Replication then takes 5.2 ms on average, against 1.7 on tmpfs. All allocation is 5.8% of a node's profile and all copies 4.7%, so removing both would not be enough.

### Each change by itself

| Change | Its own effect |
| --- | --- |
| Sends that have only pushes are limited to 12,500 per second and core, and wait at most 4 ms | See the variants below: 0.3 ms at the median of a commit, and 0.8 at p90. Deliveries are not later. |
| The heap's limit follows the request rate | At 80,000/s a node collected every 1.2 s, and at 70,000/s every 1.4 s. It now does so every 3 s or less often. At 200,000 deltas/s, 60% of the commits above 9 ms had met a collection. A flood of large requests has a low rate, so the tests of the memory cap pass. |
| The memory cache follows the request rate | `fleet` at 75,000/s after 28 s, in one pair of runs: 112 us instead of 117, 0.59 context switches per commit instead of 0.84, and a p99 of 20.6 ms instead of 24.2. It takes up to 768 MiB. In an earlier pair at 80,000/s, the run without it overloaded, with syncs of 2.4 ms. |
| A flush counts its commits | Its rate followed from the memtable's size, but it counted only payloads. A flush of small commits thus took 0.4 cores for a fraction of its time, during which replication took 3.7 to 4.4 ms instead of 3.1. The gain in latency was not measured. |
| A commit is decoded into reused memory, proposals reuse their slices, and a batch of writes has no unused arrays | A delta allocates 2,050 to 2,400 bytes instead of 2,460. The number of rounds explains that range. |
| A stream contains its outbox and its outlet; the hub overlaps the cache misses of 32 records | Not resolved: the CPU time per commit is unchanged within the noise. |

### Variants

One run of `streams` at 200,000/s switched its variant every 330 ms, with 3 s for each, 9 generator processes and 0.06 cores of steal time. That resolves p50 and p90, but one collection decides a p99.

| Variant | Commit p50/p90, ms | Decision |
| --- | --- | --- |
| As built | 5.0/7.4 | |
| Pushes are sent at once | 5.3/8.2 | |
| Pushes wait twice as long | 5.0/7.5 | Deliveries are 0.4 later. |
| Acknowledgments are sent before the pushes are encoded | 5.2/8.1 | More sends |
| Rounds at least 1.6 ms apart | 5.5/8.2 | |
| Two senders instead of three; no helper in a pass | 5.1/8.0; 4.9/7.6 | |
| Syncs overlap after 0.3 ms instead of 0.7 | 5.3/7.8 | |
| The SDK never waits for a larger batch | 4.8/7.2 | No gain at 300,000/s |
| `sched_yield` after each send | 4.5/6.9 | Rejected on paper: beside a busy process, each call could give away a whole time slice. |
| 5 Go processors instead of 8 | 4.5/7.0 | Rejected. The p90 of `fleet` at 65,000/s rose from 10.3 to 11.6, and in emulated zones p99 rose from 9.5 to 10.9, because overlapping syncs hold processors. |

A comparison of more helpers and shorter passes in the bursts of `fleet` failed: with a burst in every 1.5 s, all variants overloaded.

### Result

**Both targets are still missed, and the latency of `streams` has not improved beyond the noise.** These runs are in their order, on an idle machine with the real disk, for 11 s after a warm-up of 8 s.
*Old* is `3728e5f9` with its own generator, and *new* is `21e3a632`, which also has the short time slices and the other features of that release. Times are in ms. No run had an error or a violation, and **only those with a send delay below 1 count**.

| Workload | Version | Generator processes | Commit p50/p99 | Delivery p99 | Send delay p99 | CPU per commit, us | Sync | Steal time, cores |
| --- | --- | --: | --- | --: | --: | --: | --: | --: |
| `streams`, 200,000/s | New | 9 | 10.2/26.8 | 27.7 | 3.0 | 37 | 1.28 | 3.95 |
| | Old | 9 | 6.0/15.1 | 15.6 | 2.4 | 40 | 0.67 | 0.58 |
| | New | 9 | 5.8/12.6 | 13.6 | 2.2 | 43 | 0.61 | 0.24 |
| | Old | 9 | 5.7/13.4 | 13.8 | 2.2 | 41 | 0.66 | 0.43 |
| | New | 9 | 5.3/11.9 | 12.9 | 2.0 | 43 | 0.58 | 0.08 |
| | Old | 9 | 5.0/11.5 | 11.8 | 1.9 | 42 | 0.58 | 0.10 |
| | New | 17 | 4.9/11.9 | 13.6 | **0.86** | 44 | 0.54 | 0.07 |
| `fleet`, 60,000/s | New | 18 | 3.1/11.1 | | **0.52** | 123 | 0.49 | 0.11 |
| `streams`, 400,000/s | New | 9 | 12.2/36.9 | 36.9 | 3.9 | 23 | 0.70 | 0.02 |

Before the larger cache and the short time slices, `fleet` at 100,000/s had a p99 of 68 on the disk and of 28 on tmpfs, with send delays of 1.02 and 0.35. The highest completed rate was not measured again.

The wrong guess was that cheaper deltas would lower the latency. What the nodes save becomes more rounds. The only variants that gained 0.5 ms reduced the threads that compete with the event loop.
The next step is therefore a bound on the running senders and pollers that does not count the threads in a sync.
