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
