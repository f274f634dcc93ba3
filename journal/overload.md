# Overload and isolation

The concurrency limit described here has been replaced; see [fair-queue.md](fair-queue.md).

## Problem

Above its capacity a cluster queued for seconds, in the SDK, the sockets, the inbox and the partition queues, and a refused
commit was retried about 20 times. Lists, unread downloads and idle connections of one client hurt all others. A burst,
a stall, a failover and a closed loop look like overload at first, and must not fail.

The figures here are single runs on a 32-core VM with a load average of 30 to 90, with three nodes of one core.
docs/performance.md has the final ones.

## The node

| Option | Result |
| --- | --- |
| A delay bound on each queue | Not built. The event loop empties its inbox in each iteration, and proposed entries cannot be dropped. |
| Client timestamps in each batch | Not built. It changes the protocol, and takes a client's pause for overload. |
| Fair queues per token, without refusals | Not built. It needs a second controller for the entries in flight. |
| One concurrency limit per token, controlled by the latency from intake to response | Chosen. Refusing is cheaper than serving, so the sockets stay empty. |

Wrong guesses:

- That the unloaded latency can be learned whenever few requests are in flight. Under a limit that happens after each
  stall, and it drifted from 1.4 to 39 ms in 7 s. It now rises only without a limit or at the lowest one.
- That a target of 10 ms costs nothing. Three nodes on one core acknowledged 12,700/s of 30,000/s, as rounds became small.
  It is 15 ms now; that change was not measured by itself.
- That two intervals of growth mean overload. The requests resent after a failover started the limit, and the stall rose from
  245 to 731 ms. With a minimum latency of 60 ms, one run had no refusal and a worst second of 212 ms.
- That HTTP writes can share their token's limit. Those that waited for another node excluded the ones that it forwarded:
  2,649 errors and 10 s of latency for 3,000 closed-loop callers. With their own limit: no error, at most 315 ms.
- That the limit may change every 10 ms. In the model with a base latency of 40 ms it oscillated, with a p99 of 101 ms.

## The SDK

Failing a refused call at once makes every false alarm an error. So refused calls wait for the retry budget while new ones
pass them, and only a backlog that has grown for a second is failed.

| Change | Before | After |
| --- | --- | --- |
| The sweep skips waiting calls. It had taken 39% of the client's time, under its mutex. | 150,000/s offered: no shedding, p99 25 s | p99 44 to 87 ms from the third second |
| Shed by the growth of the incomplete calls, not by refusals per retry | A closed loop of 50,000 callers: 377,235 errors | None |
| A successful retry after overload is refunded | Worst second after a kill near the capacity: 2.2 s; a burst of 50,000: 4.0 s | 136 ms; 1.9 s |
| A shedding stream sends 1.5 times what its node accepts (Go only) | The node spent about a quarter of its time receiving | Not measured by itself. With 1.25 the node was idle for up to 200 ms. |

The second and third row were measured together, and the machine was less busy afterwards.

The costs: about 1% of the commits of a 30 s overload are acknowledged late, in its first two seconds. A closed loop that
starts the limit gets a long tail instead of one latency for all: 5,000 callers had p50 34 ms, p99 270 ms and at most 1.4 s.
A `CommitAsync` loop that is slower than `MaxInFlightCount` per second above the capacity cannot be told from an open loop.

## Isolation

- Lists take turns. On nodes of 2 cores, 2,000 HTTP connections got about 400 lists/s.
- A share of the response memory per token would not help clients of one token. Closing stalled transfers while others wait does.
- A limit on the rate of new gRPC connections was rejected, because a new client would wait behind the flood. The commit p99
  of 800 ms while 10,000 connected came from first accesses to memory in the hypervisor; prefaulted, it was 31 ms.
- With a limit of 1,024 open files and 4,500 idle connections of five kinds, a node used 757, stayed ready and flushed.

## The release, in the same series of runs

One run each, with the commands of docs/benchmarks.md. In overload it acknowledged 107,000 to 128,000/s for 5 s, in large batches
with a p99 above 500 ms, and then collapsed to almost nothing; 5 s afterwards another client's p99 was still 4 s. So the latency
target costs about half of that brief peak. The commit p99 was 51 ms beside a greedy token (17 to 32 in later seconds) and 778 ms
beside lists. Unread downloads delayed a read by 19 s, and idle connections locked out gRPC clients. With the slow store, 156,
196 and 169 of 260 seconds were uneven in three runs, and buffers reached 107 to 113%.
