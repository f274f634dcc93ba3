# One fair queue per token

The SDKs have since got [credits](credits.md), which this text had rejected.

## Problem

The adaptive concurrency limit of [overload.md](overload.md) refused requests that would have been served in time, and its
latency target lowered the capacity just when a failover needed it. One killed node of five failed 10% of all commits, without
recovery. Beside it, a request passed eight more limits, each with its own fairness. Reads reserved their memory after loading it,
and a stalled client lost only the memory of the message in transfer.

"Quiet" figures are from a 32-core VM that ran nothing else. "Busy" ones are single runs on a shared VM with a load average of 30 to 80,
and show only large effects. Timeouts are 2 s.

## Goodput

`fleet` at 135,000/s on three nodes of one core, which complete about 45,000/s.

| Step | Result |
| --- | --- |
| A fixed execution capacity, and expiry after 3/4 of the timeout | Quiet: 49,000/s fell to 0 within 10 s. The model in the unit test had shown no loss. |
| Waiting requests get their own copy, and expiry allows for the measured execution time | Quiet: the same collapse. I had guessed that retained batches filled the request memory. |
| The dispatcher waits while the intake is behind by 10 ms | The cause: the intake is one thread among five, got a quarter of the core, and left 45 MB in the sockets. Clients then reconnected. Busy: 378,445 timeouts became 334. Quiet, with pauses of up to 250 ms instead of 100: 19,500/s. |
| That threshold is 100 ms | Quiet, at 120,000/s: 26,700, 38,300 and 34,600/s. At 10 ms, ordinary time slices had throttled admission. |
| The service time counts in full after an expiry, and the simulated server mirrors the real one | In the simulation, retries with 300 ms left had been admitted and timed out on 5 seeds. Now 24 seeds pass. |
| A connection with its own goroutine measures its own lag | Busy, 8 batching clients: 77,539 and 90,994 timeouts became 52,207 and 12,633 |

Not built: leaving the whole backlog in the sockets, where its age is unknown and everything has expired when it is read; LIFO, which
breaks the order of a session's writes; refusing on arrival by a predicted wait, which is wrong after every stall. That last one would
save the copy and the heap operations of a request that expires, and is the next thing to try for goodput.

## Isolation

| Option | p99 of a token with 2,000/s beside a flood, busy | The flood's rate |
| --- | --- | --- |
| Each token gets half of what the others leave | 246, 305 ms: it waits behind the other's 3,000 requests in the backend | 34,900; 39,100 |
| A sixteenth of that capacity | 38 ms | 29,600 |
| One round of 64 per iteration of the event loop, beside another token. Chosen. | 51 ms | 44,500 |

The small capacity allows only 5,000/s at a commit latency of 40 ms. Every condition that I found for switching to it could hold itself
true after a stall, which is the fault of the old limit. The chosen rule never leaves the processors idle, so the other token still
sees a saturated node: about 30 ms instead of 1.6 (quiet). Twice the undisturbed p99 would need idle processors, that is, a rate quota.

Round-robin by connection alone gave a client with 500/s the same part as each of 1,000 quiet ones, so it bore most of a
brief overload. Arrival order alone does not protect a quiet client. The queue alternates.

## Memory

With a cap of 1.5 GiB, the release was stopped in all four protocols, by 3,000 reads of 4 MB or by reads of 16 MB. Now the peak is 0.9
to 1.06 GiB, also with 30,000 reads. A read whose reservation grows goes to the front, because it would otherwise wait twice. Through a
gateway, the leader at first loaded each page only to announce its size: the test took 25 s instead of 5.6.

An idle TLS connection holds 8.8 KB of live heap, of which 6.4 belong to `crypto/tls`. That was left as it is. 2,000 clients with one idle
watch each cost three nodes 0.66 cores with the release and 0.29 now (busy); one client with 2,000 watches costs 0.05.

A fixed stall timeout of 0.5 s under contention closed healthy clients, and a peer's forwarding connection, when three nodes and
3,000 HTTP readers shared two cores. It now follows the waiting requests' timeouts, up to 2 s.

## Beside the release

Quiet, alternately, with the commands of docs/benchmarks.md. These runs precede the last two steps of the goodput table, and the shorter pauses
for batching clients. An overload of 30 s has not been measured.

| Measure | `51fb73e` | The queue |
| --- | --- | --- |
| Acknowledged per second of 120,000 | 32,100; 35,600; 35,500 | 26,700; 38,300; 34,600 |
| Timeouts instead of refusals | 1,390; 15,183; 1,001 | 202; 96; 111 |
| Failures of another client with timeouts of 30 s | 6,120; 6,755; 5,750 | None, with a p99 of 7 s |
| p99 beside another token's flood | 33; 42; 94 ms | 28; 35; 29 ms |
| That flood's own rate, from batching clients | 88,000 to 94,000/s, without timeouts | 47,000 to 56,000/s, and a quarter of its calls timed out |

The release's SDK dropped the excess before sending it. Now the node receives all of it, which probably explains the last row.

## Three times the capacity for 30 s

120,000/s for 15 s had hidden a collapse. These are alternating runs of the commands in docs/benchmarks.md. Except in the first run of `7582c2e`,
the VM's processors waited for their host for 8 to 24% of the time that they ran.

| Measure | `7582c2e`, before | `c8c52bf`, with the kept options below |
| --- | --- | --- |
| Acknowledged per second of 150,000 | 7,100; 6,500; 8,100, with 12 to 14 seconds below 1,000 | 34,000; 21,900; 24,800 |
| The same of 56,000 | | 44,600; 38,200 |
| Timeouts of commits | 2,782,514; 717,835; 913,852 | 649; 1,343; 604 |
| p99 of another client, 1 to 2 s afterwards | 2,023; 1,466; 2,425 ms | 25; 40; 46 ms |
| p99 beside another token's flood, which starts 3 s into the 12 | 59; 62; 65 ms | 54; 46; 63 ms |
| That flood's rate | 54,300; 44,500; 45,600 | 59,000; 63,400; 70,400 |
| Its timeouts | 27,792; 39,499; 55,570 | 3,337; 2,075; 2,787 |

So goodput is 65 and 76% of the capacity instead of the 90% intended, and isolation has not improved.

Profiles on the busy VM showed where an overloaded node's time went. With 1,000 clients, about 40% was receiving, queueing, expiring and answering.
With batching clients, 29% was reads: their connection had a turn of its own, so nearly all of them were served. In a new process, 15 to 20%
is the first access to the heap's pages, so runs of 8 to 16 s mostly measure a start.

### Options for goodput

Single runs of 8 to 16 s on the quiet VM, in four sittings. Equal builds differed by a fifth between sittings, so only large effects count.
`9642f22` has the prototypes, except those of the first two rows.

| Option | Result | Decision |
| --- | --- | --- |
| Refuse on arrival by the age of the oldest request, with the usual hint of 1 s | `fleet`: 20,000/s against 33,800, and falling to 3,000. Each refused call had time for a retry, so the node received 845,000 requests instead of 477,000. | Rejected. It is also wrong after a stall. |
| The same, and round-robin by connection gets one turn in 8 | 32,300/s, and falling to 5,000 | Rejected |
| An SDK client's connections share one turn | Batching clients: 0.12 reads per commit instead of 0.20 to 0.22, where 0.10 are offered | Kept |
| The poller reads a paused connection without a timer or the selector | `epoll_ctl` had been 3 to 5% of the profile. Not timed by itself. | Kept |
| Both, and the expiry uses the partition's throughput | 25,700/s, with 89,522 timeouts | Kept: it replaces `ServiceTime`, `overloadEnd` and the servers' measurement of the execution |
| Also refuse on arrival by that throughput, with a hint of 2 s, and deduct the pause of the response too; not measured separately | 36,600 and 44,100/s, with 647 and 385 timeouts. 56,000/s offered gave 47,200. | Kept |
| That hint is 1 s plus three quarters of the timeout | Busy: a client with timeouts of 30 s waited 28 s | Rejected |
| After such a refusal, the SDK fails its calls to the partition for 400 ms | `fleet`: a third fewer requests arrive, and 42,800/s against 44,100. Batching: 56% fewer, and 79,700/s against 73,600 in another sitting. | Rejected: no clear gain for a rule in three SDKs. Credits were therefore not built. |
| Pauses of a third of the wait, and reading has priority from 300 ms | 40,200/s against 44,100 | Rejected |

I had expected the SDK's refusals to bring the goodput close to the capacity. After the early refusal, refusing is only about 6% of the profile.

### Options for isolation

The flood offers 300,000/s from 10 batching clients to nodes of two cores. These single runs have the kept options above.

| Option | p50 and p99 of the token with 2,000/s, in ms | The flood's rate |
| --- | --- | --- |
| None: both use one token | 80; 253 | 66,500 |
| One round of 64 per iteration of the event loop. Kept. | 13; 49 | 73,600 |
| A round starts only while the Go runtime has a free core | 12; 40 | 68,700 |
| At most 256 executing requests per token | 9.4; 33. On a stalling host: 40; 166. | 68,700. On that host: 17,200. |
| At most 96, with the SDK's refusals | 3.9; 14 | 59,300 |
| A fixed quota of 22,000/s per node | 6.1; 31 | 48,200 |
| No excess at all: 60,000/s are offered | 5.7; 33 | 59,400 |
| The same with 30,000 and 70,000/s, before the kept options and the even cache fill | 2.7; 14 and 4.1; 15 | 29,500 and 68,800 |

The last two rows are what perfect credits or a perfect quota could achieve. Even beside 30,000/s, the p99 is far above twice the undisturbed one,
so no rule of admission reaches that at a useful rate. Only a small window helps much, and its capacity is the window divided by the latency: 96 requests
at 10 ms are 9,600/s per node. A second token as light as a monitoring probe would then make a failover fail commits.

Batching clients did not lose half of their rate to the other token, as I had assumed. Before the kept options they also fell from 138,000/s to 61,000 alone,
once refusals, flushes and the unequal service of reads began.

### Constants and special cases

- `IsResumed` stays, and is now part of the documented order. A reservation that grows in place has no bound, and one that is admitted again without priority waits twice.
- `burstSeconds` stays 0.2. In the simulation without retries, 0.05, 0.1 and 0.2 are equal. In a model of one client that backs off for 125 ms after a
  refusal, they admit 0.42, 0.83 and 1.02 of the drain rate.
