# One fair queue per token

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
