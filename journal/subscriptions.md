# Subscriptions and the watch of a prefix

## Problem

A watch was a series of long polls. Each delivery was a whole read with two barriers, a goroutine and 88 allocations, and a watcher took 12 KB. Three nodes held
50,000 deltas/s. The target of 400,000 leaves about 20 us per delta for its commit and two deliveries. Three SDKs have to implement whatever replaces the polls.

## Protocol

| Option | Outcome |
| --- | --- |
| A new operation `subscribe`, whose catch-up the node reads and streams | Rejected. It needs its own retries, failover and flow control in each SDK, and a second path for nodes of 0.4.0. |
| Read to the end, and then `subscribe` at that version | Rejected. A session with a commit in every round trip would never be subscribed. |
| A read with `push_credit`, whose response is followed by pushes | Chosen. Routing, retries, cancellation and route watches apply unchanged. A node of 0.4.0 ignores the field and serves a long poll, so an upgrade needs no negotiation. |
| Credit that the client renews | Rejected. The end of the credit ends the subscription, and the next read renews it. No SDK counts anything. |
| A reason in the end of a subscription | Not needed: the repeated request gets the data or the error. |

Every hard case has that one answer, the end of the subscription: a large commit, a slow connection, a delete, a split, a lost leadership, a changed token.

The Go SDK first had the other SDKs' credit of 256 KiB. Then 5,000 watchers of one session would all read again at the same commit, so it grants the maximum and bounds its queue itself.

## Where the subscribers live

| Option | Outcome |
| --- | --- |
| On the event loop, beside the long polls | Rejected. A session with 5,000 watchers, or the loss of a partition with 250,000, would stall the loop. |
| On followers too | Rejected. A follower learns the commit index a round later, and a client could not tell an idle session from a follower that is cut off. |
| In the pipeline, which gets each applied entry with the results of its writes | Chosen. The loop pays one allocation per entry, and pushes share packets with acknowledgments. |

The start is the only race. Holding pushes until the response is sent would be a queue. Activating only in the order of the results would fail for every read that needs a task.
So a subscription is added before its snapshot, notes the highest version that passes, and starts only if the response covers that. Otherwise the client reads again.
A missing session has no version to compare, and a lagging hub could have pushed the messages of a session that was created and deleted meanwhile. Its snapshot therefore carries the partition's last version.
A prefix keeps up to 256 changes while it is pending, because a scan takes longer than the pauses of a busy prefix.

The IDs are the last field of a push, behind a length that is padded to four bytes. A further subscriber on the same connection then appends only its ID.
The hub takes 2 us per delta with two watchers, nearly all in cache misses, and allocates nothing. Ending a partition's subscriptions first ran on the task that completes commits. It now runs in steps on its own.

## Truncations

A head has the version of its last truncation, but not the index.

| Option | Outcome |
| --- | --- |
| Store the last few truncations in the head | Rejected: a format change, and only a few |
| Search the memtables for the truncating records | Exact, but only for about 10 s |
| Search for the first live message whose commit is newer than the watcher's version | Chosen. A message that is live now and was committed by then was live then too. That works at any age, for any number of truncations, with about log n probes. |

The cursor had no version, so it gets a suffix, only for watches with the option. With an old cursor, its `rewrite_version` is a valid but lower bound.
Planted bugs cover the two cases in which the argument fails: trimmed messages, and versions from before a recovery.

## The watch of a prefix

| Option | Outcome |
| --- | --- |
| Each SDK subscribes at each partition | Rejected: the cursor, splits and paging three times |
| A long poll that a node fans out | Rejected: each change would cost a barrier in every partition |
| One node subscribes at each partition, and pushes merged pages | Chosen. An SDK's part is the loop of a session watch. |
| Page a catch-up by session ID | Rejected. The cursor needs an ID per partition, and a busy session late in the order can be starved. |
| Page by version | Chosen. A position is two numbers. The price is a scan per page, which is quadratic beyond about 70,000 changed sessions. |

The runs already record after which version their tombstones are complete, for the change feed, so `deletes_missing` needed no format. An idle prefix would fall behind that version through other tenants' deletes.
Each seal therefore advances the subscribed positions.

A tester found that each slow watcher held 10 MiB of responses that no pool counted: 100 of them took 1 GiB. A range now has 2 KiB for a response and for pushes, and takes more from a pool only while it needs it. The same 100 hold 78 MiB.
The Go SDK also dropped the queue of a slow prefix watch, as it does for a session. A catch-up of 200,000 sessions then took 40 to 85 s of the nodes' CPU in repeated scans. With a credit of 4 MiB it takes 4.6 s.

## Event streams

An event stream subscribes through the node's own router, also on the leader. One connection then carries the pushes of all streams, and failover needs no second implementation.

Each stream's goroutine first wrote its own events: 12.5 us in the kernel and about 8 us outside it. Half as many workers as cores now write them without blocking, below TLS, and hand a stream back for whatever can block.
That bounds the runnable goroutines that a commit waits behind. It saved no CPU: 90 us per delta before and 93 to 95 after, where more rounds took what the writes had freed.
An idle stream still takes 37 KB, nearly all in package `http`. Hijacking the connection would save an estimated 60%, and is not built.

## Measurements

3 nodes of 4 cores and 8 load processes on 18 cores of a 32-core AMD EPYC VM, on loopback. The nodes share one virtual disk, with syncs of 0.5 to 0.8 ms. Each row is one run of 15 s, so none is a headline figure.
The generator's send delay had a p99 above 1 ms in all rows but the first, so the latencies are upper bounds. Latencies are p50 / p99 in ms. No run had an error or a violation.

| Workload | Deltas/s | Commit | Delivery | CPU per delta, us | Steal, cores |
| --- | --: | --- | --- | --: | --: |
| `streams`, with a kill | 100,000 | 3.3 / 8.2 | 3.3 / 8.3 | | Not recorded |
| `streams` | 120,000 | 3.7 / 8.0 | 3.7 / 8.1 | 62 | 0.5 |
| `streams` | 200,000 | 6.1 / 15.6 | 6.1 / 16.0 | 40 | 0.5 |
| `streams` on tmpfs | 200,000 | 3.4 / 9.0 | 3.4 / 9.5 | 43 | 0.3 |
| `streams` | 200,000 | 6.3 / 14.5 | 6.3 / 15.0 | 39 | 1.4 |
| `streams` | 300,000 | 6.0 / 16.5 | 6.1 / 17.0 | 28 | 0 |
| `streams`, with 3,000 requests of a token in flight | 400,000 | 279 / 635 | 279 / 635 | 35 per commit | 6.8 |
| The same with 12,000, and paced sends | 400,000 | 10.3 / 33 | 10.6 / 33 | 21 | 0 |
| `streams-browsers` | 100,000 | 4.1 / 17.5 | 5.3 / 25 | 93 | 0 |
| `streams-fan-out` | 100,000 | 2.9 / 12.2 | 2.8 / 12.7, and 9.7 / 23 to the large sessions | 71 | 0.1 |

- A delivery takes about 0.1 ms longer than its acknowledgment. What remains is the latency of the commit.
- The longest delivery after a kill took 84, 132 and 158 ms at 200,000 deltas/s, and 416 in the one run at 100,000. The longest commits took 79, 112, 131 and 393.
- A prefix watcher beside 200,000 deltas/s had a change 6.5 ms after the commit's start, and 13 ms at p99.
- 500,000 idle watchers per node took 352 bytes each. One Go client with 70,000 watches commits normally, but with a p99 of 260 ms during the 3 s in which it starts them all.

The roofline is the kernel. With 150 clients, a delta costs up to one read and three writes of 2 to 7 us each until rounds share packets, and about 16 us outside the kernel, of which no function has more than a tenth.
At 400,000/s that is 9 of 12 cores, and a flush or a collection then queues commits. An event needs a write of its own, so 100,000 deltas/s to browsers take 2.5 cores in the kernel alone.

| Change | Gain by itself |
| --- | --- |
| Delay the next pass until the sends have used at most a third or a sixth of a node's cores | None. At 300,000/s the system calls per delta fell from 1.44 to 1.36 and 1.10, the CPU from 28 us to 27, and p99 rose from 16.5 to 17.5 and 20. Not kept. |
| Two shards per node | None at 400,000/s: 25 us instead of 21 to 22, and a p99 of 36 |
| Four times the requests in flight | At 400,000/s and 4 to 5 cores of steal, p50 fell from 225 to 32. Kept only for small commits with a sequence, whose work is about a quarter of a typical request's. That form has run at 400,000/s only with 4 to 5 cores of steal: p50 47 and p99 153 in one run, and 188 and 1,974 in another. |

## Checks

Recording each page as a read that starts with its watch made the search of the history checker exponential, because all those reads overlap. Pages are now checked by their versions, and against a mirror of the watcher.

One test seemed to show that a prefix watch never delivered after a failover. It had skipped to a newer version, as it may.
In the simulation, a session's watcher has a commit 3 to 25 ms after its acknowledgment by a new leader. A prefix watch takes about 255 ms when its node was cut off from its peers. Starting all ranges at once did not change that, which was the first guess.
A trace showed the cause: a leader that is cut off from its peers, but not from the client, answers route watches until it steps down. The client then returns to it once, for 125 ms.
Every overdue request has that weakness. A barrier before the announcement would remove it, and is not built.
