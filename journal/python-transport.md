# Python SDK: transport and blocking client

**Problem.** The SDK needs one bidirectional gRPC stream per node, from asyncio and from threads, often in one process.

The figures of the first two sections are from an earlier benchmark against `qcommit dev --nodes 3` with its data on tmpfs, on a busy
machine. Compare only within a table: the same code varied by about 40% between runs.

## First design: grpclib instead of grpc.aio

The first version used `grpc.aio` (grpcio 1.78), on the guess that its C core is faster. Its poller is shared by all
event loops of a process. With a blocking client beside an asyncio one it logged `BlockingIOError` continuously, and
after `asyncio.run` ended, `Event loop is closed`. grpclib runs on the caller's loop without a thread, and also
works after `fork`. The guess was wrong for small commits (`--duration 1`, commits/s and p50):

| Case | grpc.aio | grpclib |
| --- | --- | --- |
| asyncio, 1 KiB, 1 worker | 460, 2.13 ms | 1,268, 0.76 ms |
| asyncio, 1 KiB, 64 workers | 8,135, 7.63 ms | 26,547, 2.29 ms |
| asyncio, 1 KiB, 1,024 workers | 25,394, 39.6 ms | 24,069, 42.2 ms |
| asyncio, 1 MiB, 1 worker | 96, 10.2 ms | 75, 12.8 ms |
| asyncio, 1 MiB, 8 workers | 318, 24.4 ms | 307, 22.9 ms |
| blocking, 1 KiB, 64 workers | 2,587, 24.1 ms | 5,252, 12.0 ms |

## One wakeup for concurrent blocking calls

The largest remaining gap was 64 threads against 64 tasks. `asyncio.run_coroutine_threadsafe` writes to a socket and
chains two futures per call. A shared queue with one wakeup and a plain lock replaced it (`--duration 2`):

| 64 threads, 1 KiB | Commits/s | p50 | Client CPU per commit |
| --- | --- | --- | --- |
| `run_coroutine_threadsafe` | 5,822 | 10.7 ms | 207 µs |
| Shared queue | 7,976 | 7.9 ms | 144 µs |

Tasks reached 19,690 commits/s in that run. The rest of the gap was not profiled.

## Second design: the framed protocol

**Problem.** A lone commit cost 0.5 ms of CPU, a history load 1.1 ms, and a forked child kept its parent's connections
open. The goals were twice the commits and loads of `73c4f65`, and a lone commit within 0.3 ms of the Go SDK's.

Figures are from `sdk/python/benchmark.py` on one core, against three nodes of three cores, in alternating runs. Other
jobs kept the load average at 20 to 60 on 32 cores, and the same code varied by up to 50% between series of runs.

| Case | `73c4f65` | New |
| --- | --- | --- |
| Commits/s, 256 tasks | 24,392, 23,033, 26,643 | 49,797, 55,496, 51,949 |
| Its CPU, µs | 39.9, 43.1, 33.6 | 18.8, 15.9, 17.0 |
| 256 tasks, a later series of runs with the final code | 16,026, 20,688, 33,079 | 48,167, 34,823, 58,534 |
| Its CPU, µs | 39.5, 47.8, 24.8 | 17.6, 21.9, 13.4 |
| 64 tasks, limited by latency | 8,596, 13,622, 15,731 | 18,611, 21,087, 24,755 |
| 256 threads | 11,593, 12,296, 11,980 | 24,749, 25,656, 25,811 |
| 64 threads | 7,499, 8,249, 10,007 | 13,833, 15,705, 15,044 |
| Loads/s of 200 items, 16 tasks | 711, 952, 807 | 4,270, 3,688, 3,732 |
| The same, 1 task | 230, 293, 264 | 426, 340, 353 |
| `add_items`/s, 256 tasks | 15,634, 16,786, 17,866 | 18,533, 21,434, 13,777 |
| Import, ms | 166, 159, 102 | 118, 85, 77 |
| First commit, ms | 10.3, 11.0, 8.0 | 6.3, 6.3, 5.2 |

### Commits from tasks

The floor is asyncio's 2.0 µs to suspend and resume a task. Each row changes one thing; times are µs per commit.

| Choice | With it | Alternative |
| --- | --- | --- |
| No queue for a session's only call | 20.0, 23.5, 24.8 | Always a queue: 30.5, 33.9, 32.0 |
| Send at 32 requests, within the loop iteration | The same runs: 32,276, 34,151, 34,152/s | At its end: 26,888, 30,923, 28,712/s |
| Fill the batch's elements in place | 2.0 | A `Request` each: 3.1. Keyword arguments: 2.3. An encoder in Python: 1.7, too little gain for a second codec. |
| A counter as the commit ID's suffix, seeded again after each idle period | 0.6 | `os.urandom` each time: 1.3 |

Of what is left, decoding takes 1.4, the `datetime` 0.45 and `getpid` 0.28. The rest is spread over about 20 Python calls.
A C extension would need a wheel for each platform, and was not built.

### Commits from threads

**Wrong guess:** that the task per call was the cost. Without it, threads gained only 40%. Threads that are woken
together each block again on the GIL. A model with 256 threads and no SDK:

| Wakeup | µs per call | Context switches |
| --- | --- | --- |
| Release all locks | 42.7, 57.1 | 3.6, 3.8 |
| An `eventfd` per thread | 18.2, 17.4 | 1.4 |
| Each thread wakes the next (chosen) | 12.8, 15.5 | 1.2, 1.1 |

In the SDK the chain gave 18,702, 22,654 and 17,309 commits/s against 11,949, 13,182 and 11,087. The main thread uses
neither the chain nor the shared wakeup: a signal handler that called the client just after the wakeup flag was set
blocked forever.

### A lone commit

Separate runs of 0.4 s were too noisy. Here long-lived processes took turns of 25 commits, in random order. Medians in
ms, of the three thirds of a series of runs:

| Client | First series | Second series | CPU in the first, µs |
| --- | --- | --- | --- |
| Go, which has direct acknowledgments | 1.00, 1.25, 1.45 | 1.21, 1.26, 1.31 | |
| asyncio, `73c4f65` | 1.76, 2.45, 2.62 | 2.09, 2.13, 2.19 | 720 |
| asyncio, sent in the next loop iteration | 1.31, 1.67, 1.97 | | 375 |
| asyncio, sent at once (chosen) | 1.26, 1.68, 1.90 | 1.52, 1.57, 1.70 | 353 |
| asyncio, direct acknowledgments | 1.15, 1.39, 1.65 | 1.42, 1.39, 1.52 | 388 |
| Blocking, `73c4f65` | 1.98, 2.56, 2.95 | 2.11, 2.35, 2.31 | 925 |
| Blocking (chosen) | 1.33, 1.70, 2.08 | 1.56, 1.69, 1.74 | 442 |
| Blocking, direct acknowledgments | 1.19, 1.48, 1.86 | 1.50, 1.48, 1.55 | 501 |
| Blocking, the caller runs the loop | 1.27, 1.63, 1.87 | | 342 |

**The goal is missed on this busy machine:** the gap to Go is 0.26 to 0.45 ms for asyncio and 0.33 to 0.63 ms for threads.

- Direct acknowledgments would nearly always close it. But each lone commit then gets a response from every replica,
  and each process needs a connection to each. A fleet sends almost only lone commits, and packets limit the nodes.
  That cost was not measured with a Python fleet. The prototype is the commit "sdk/python: prototype direct acknowledgments".
- Running the loop on the caller's thread saves 0.06 to 0.2 ms. A signal handler or `KeyboardInterrupt` would then
  interrupt the dispatcher that all threads share. The prototype only replaced the wait by `loop._run_once()`.

### Histories

Decoding 200 items of about 310 bytes, in µs:

| `json.loads` | `raw_decode` | One joined array | `pydantic_core` | `jiter` (chosen) | `orjson` | `msgspec` |
| --- | --- | --- | --- | --- | --- | --- |
| 787 | 399 | 299 | 191 | 159 | 144 | 121 |

`jiter` is already a dependency of `openai`. A joined array would accept two invalid messages that are valid together.
The adapter now runs on the caller's loop, because a dispatcher has no task that an abandoned loop could leave pending.
A single task gains only 1.4x, because it mostly waits for the node.

`add_items` gains nothing measurable: checking five items takes 7 µs, which `73c4f65` did not do, and encoding them 16.
`pydantic_core.to_json` takes 4, but was not checked for altering subclasses or lone surrogates.

### Compression

Python source text, with Zstandard level 1. Median latency and, in parentheses, the median of the runs' client CPU, in ms:

| Operation | Plain | Compressed |
| --- | --- | --- |
| Commit 128 KiB | 5.1, 5.4, 6.0 (0.9) | 3.2, 3.7, 4.4 (1.5) |
| Commit 1 MiB | 21.6, 19.9, 19.8 (2.3) | 12.6, 16.4, 13.2 (5.8) |
| Commit 16 MiB | 250, 306, 240 (100) | 165, 150, 153 (81) |
| The same, random bytes | 165, 215, 256 (49) | 137, 210, 222 (43) |
| Read 32 × 128 KiB with `accepts_payloads` | 20.6, 18.5, 22.6 (5.2) | 8.5, 8.4, 10.8 (6.7) |

Commits are compressed from 64 KiB on. Smaller ones were not tried. Reads are not compressed, although it pays: a node may
return the Huffman codecs, for which Python has no decoder. That needs a request option that accepts only Zstandard.

### Sockets, forks and start time

- The SDK owns its sockets and runs TLS on memory buffers. After a fork, the child duplicates `/dev/null` over each
  descriptor. Closing an asyncio transport there would remove the parent's socket from their shared epoll instance.
- 3,000 forks beside 8 committing threads passed, with and without TLS
  (`QCOMMIT_TEST_PROCESS_COUNT=3000 check.sh -k forks_with`).
- The connection that fetches the partition map goes on to carry commits. Short reads share it, with a `size_limit`.
- Of an import of 178 ms, grpclib took 41, asyncio 54 and protobuf 29. A private event loop for the blocking client was
  not built, because the libraries of an agent import asyncio anyway.

## Writers and subscriptions

A writer's buffer runs on its dispatcher's event loop, so that it needs no lock. A subscription is a call whose pushes wait in a deque, from which a
consumer on any thread takes them. One process wrote and watched, in single runs on a busy machine:

| Load | Messages/s | CPU per message and its delivery |
| --- | --: | --: |
| One `AsyncWriter`, 40 bytes | 254,000 | 3.9 us |
| 500 writers at 20/s, so that nothing batches | 8,200 | 100 us |
| One writer, 1 MiB of random bytes | 77 | 3.5 ms |
| One blocking `Writer`, 40 bytes, without a watcher | 3,800 | |

A blocking append waits for the I/O thread to accept it. Posting it without that wait would need a second, locked copy of the buffer's accounting
and of its closed state. That was not built, because one model produces under 1,000 deltas a second.
