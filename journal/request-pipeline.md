# One request pipeline

## Problem

Release 0.4.0 served clients from one package, `server`, which had grown one mechanism per fault.

- Streams had one pipeline, and HTTP and unary gRPC another. Authorization, admission and reporting existed twice, and had drifted: only a stream's read took
  execution capacity, and only a unary request had its token checked again after a wait.
- A node had 36 limiters, created in two files. Each started its own dispatcher goroutine and ticker.
- A read took its snapshot in one of two places, and was finished in one of three ways.
- The event loop called the server's completion code, which took limiter locks, recorded metrics and wrote to sockets.
- Goroutines, channels and real clocks kept all of it out of the simulation. That ran a model of the server, with copied constants.

Credits, subscriptions and tenants would each have been built twice, and tested only with real processes.

## Design

Package `frontend` has the stages `admit`, `start` and `finish` once. What differs between a stream and a call is one interface of five methods, `source`.
A stream must never block, so it leaves a waiting request to the dispatcher and starts a task for a query. A call has a task that waits anyway, so it blocks
and runs each stage there. Only a call retries, because its client has no SDK.

`TestPipelineUsesOnlyItsRuntime` refuses a `go` statement, a channel or a real timer in these packages. The expiry of a token still reads the real clock, in `security`.

## Options

Only the chosen option of each table was built. The others were rejected by reasoning, not by measurement.

| A unary request | Result |
| --- | --- |
| Is encoded and sent through an internal stream | One path, but another copy of each body. The dispatcher would compress waiting HTTP commits, all on one core. |
| **Shares the stages, and runs them on its own task** | Chosen |

| Results leave the event loop | Result |
| --- | --- |
| By a delivery task of the loop that calls the old callbacks | The smallest change. But a callback cannot see where an iteration ends, so it cannot batch the sends, and a call would need two wake-ups. |
| At the request poller's next pass | No wake-up, but each commit waits for half of a round interval, and input and output share a core. |
| **In a queue that the submitter owns** | Chosen. The loop publishes once per iteration. All streams share one queue, and each call has its own. |

| Admission | Result |
| --- | --- |
| One budget for everything | A forwarded request holds capacity while it waits for the next node's, so two nodes could deadlock. Small messages would wait behind large ones. |
| **One table and one dispatcher, with a pool per bound** | Chosen. There are still 36 pools: ten for each of three hops, and six for the node. Each documented bound is unchanged. |

A dispatcher used to block between two rounds, for up to 50 ms. With one dispatcher that would have delayed the waits for memory, so the pause is now a state of the pool.

The task that handles results is awake whenever a read is confirmed. It therefore answers short reads from memory itself, and the code that deferred them
to the next pass is gone. A write's index in its submission replaces a sort and a binary search by the client's request ID.

## Cost

`fleet` on 3 nodes of 4 cores, on one machine of 32 cores with loopback and its virtual disk. Each cell covers three runs that alternated with 0.4.0.
The new build also has the restructured partitions and replication, so these figures are not those of the pipeline alone. Steal time was not recorded.

| Commits/s, machine | CPU per commit, us: 0.4.0 | New | p50, ms: 0.4.0 | New | p99, ms: 0.4.0 | New |
| --- | --- | --- | --- | --- | --- | --- |
| 30,000, idle | 154 to 166 | 162 to 164 | 2.08 to 2.18 | 2.13 to 2.21 | 4.2 to 9.2 | 4.2 to 4.5 |
| 30,000, shared | 164 to 174 | 179 to 181 | 1.70 to 1.89 | 1.78 to 1.90 | 6.5 to 11.2 | 6.1 to 9.2 |
| 10,000, shared | 306 to 383 | 360 to 416 | | | | |

The generator's send delay had a p99 above 1 ms in every run of the last row, so its latencies are omitted. One run of 0.4.0 in the second row had 1.02 ms.

**The wrong guess was that the queue would be free.** A busy node of 0.4.0 already started a goroutine to send. But with at most six submissions per pass,
its event loop wrote to the sockets itself, and woke no thread. In one pair of profiles at 10,000 commits/s, `runtime.wakep` and `runtime.schedule` rose from 3.1% and 3.5%
of a node's CPU to 6.5% and 6.4%. In return an iteration of the event loop fell from 41% to 33%. At 30,000 commits/s on the idle machine, context switches rose by a tenth.

Fewer and larger rounds would lower that cost. With several shards, the one task for results becomes a limit, and streams can then be divided among several queues.
