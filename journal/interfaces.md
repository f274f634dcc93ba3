# Interfaces: the slowest operations

**Problem.** Only commits through the Go SDK had been tuned. `benchmarks/interfaces` was written to time every
operation through every interface, with inputs that no earlier benchmark used.

Unless stated, figures are from 14 cores that other jobs also used (load average 10 to 40), with data on tmpfs.
Compare only within a row. The first run found these gaps:

| Case | First run | For comparison |
| --- | --- | --- |
| Python `Client.list_all`, 1,000,000 sessions | 128 s | 3.1 s with asyncio |
| `import` of 1,000,000 sessions, and again | 65 s, 144 s | 50,000 commits/s through the Go SDK |
| Cold `read` of a 1 GiB session | 16 s | 3.2 s cached |
| `export` of 1,000,000 sessions | 11.7 s | |
| Any CLI command | 24 to 31 ms | 1 ms for the request |

## Changes, each by itself

| Change | Before | After |
| --- | --- | --- |
| Blocking `list_all` crosses threads once per page, not per session | 128 s | 3.8 s |
| `internal/jsonscan` tests 8 bytes of a string at a time: validation of a 1 KB message with escapes | 232 MB/s (`encoding/json`) | 1,770 MB/s |
| The same for a 16 MiB HTTP commit, and for a read | 16.8 and 16.0 ms (`jsontext`) | 5.2 and 7.7 ms |
| `import`: 1,024 writers with queues of 32 chunks under one memory bound, instead of 128 with 2; `stat` first after an existing session. Measured together, with `jsonscan`. | 65 s, again 144 s | 10.7 s, again 20.6 s |
| `import` matches the layout of an export line without reflection: 580 MB | 3.9 s | 2.1, 2.0 s |
| `import` keeps a minimum heap of 64 MiB: 580 MB | 2.1, 2.0 s | 1.5, 1.8 s |
| `export` reads index chunks ahead and opens 8 partitions at once: 1,000,000 sessions | 7.1 s | 3.7, 4.0 s |
| A read prefetches the next 8 pages: cold 1 GiB session, with 343, 354 GETs before and 348, 338 after | 17.0, 17.1 s | 4.9, 4.4 s |
| The same: cold 64 MiB session | 1.10, 1.24 s | 0.46, 0.43 s |
| A page of 100,000 tiny commits is sent as messages, not payloads, and reuses its slice of commits: Go, HTTP | 77, 130 ms | 51, 63 ms |
| The slice of decoded commits doubles: Go, HTTP | 51, 63 ms | 40, 71 ms |
| No garbage collection in a short command (measured with `GOGC=off`): CPU time of `stat` | 41, 38 ms | 23, 24 ms |
| TypeScript sorts a listing by string keys instead of `Buffer.compare`: 1,000,000 sessions, separate runs | 4.9 s | 3.2 s |
| Python frames a batch itself, which saves one copy of each request | 61 ms per 16 MiB in the profile | Not timed alone |

Three alternating runs of the old and the new CLI against the same nodes, in seconds:

| Command | Old | New |
| --- | --- | --- |
| `import`, 200,000 sessions | 9.2, 7.0, 11.1 | 1.4, 2.2, 1.4 |
| The same again | 23.8, 64.8, 27.2 | 3.2, 4.7, 2.9 |
| `delete --prefix` of them (2,048 requests in flight instead of 256) | 2.7, 4.0, 2.9 | 1.5, 1.7, 1.1 |
| `import`, 1,000 sessions, 580 MB | 6.5, 6.6, 4.8 | 1.7, 2.1, 1.2 |
| `import`, one session, 1,075 MB | 10.9, 10.9, 7.5 | 9.5, 8.4, 5.8 |
| `export`, 1,000,000 sessions | 8.6, 8.8, 7.2 | 4.0, 4.1, 2.6 |
| `export`, 1,000 sessions, 580 MB | 2.4, 4.1, 2.9 | 2.5, 2.5, 1.9 |
| `stat`, in milliseconds | 30, 27, 22 | 22, 21, 16 |

## Wrong guesses

- **JSON validation limits `export`.** With `jsonscan` alone, 580 MB took 2.44 s instead of 2.43 s. The export was
  waiting for one GET at a time.
- **A minimum heap helps `export` too.** 2.8 and 3.9 s with it, 3.0 and 3.6 s without. Only `import` has it.
- **`internal/server` initializes slowly** (8 ms in `GODEBUG=inittrace=1`). It was merely running when the heap reached
  4 MiB and the first collection started.

## Not changed

- Small HTTP commits have a flat profile: system calls 19%, compression 5%, `net/http` most of the rest.
- Python reads spend about 0.5 s of 3 s of CPU time in `binascii.hexlify`, because `h2` formats every received frame for
  a disabled log. Avoiding it would need a patch to that library.
- Python threads reach a third of the rate of tasks. The likely cause is the handover of the interpreter lock; it was not profiled.
- A tail read of a flushed session copies, checks and parses the whole extent, and builds one Huffman table per commit.
- `read --json` takes 1.5 s for 64 MiB, against 0.24 s for `--encoding json`.
- `export` loads the manifests one at a time, which costs one store latency per partition.

## The PostgreSQL peer

p99 in milliseconds of PostgreSQL 18.6 on a quiet 32-core VM, in runs of 10 s:

| Client | 30,000/s | 60,000/s | 75,000/s | 90,000/s |
| --- | --- | --- | --- | --- |
| `benchmarks/postgres` with 4 unpaced connections, and a first pass that created the WAL | 7.3 | 12.1 | | 25.6 |
| The same with 8 connections | | 10.3 | | |
| 16 connections, 300 µs between transactions, preallocated WAL (chosen) | 4.4, 5.3 | 8.1 | 11.2 | 16.5 |
| A separate client with those settings that pipelines single-row inserts | 4.5 | 6.4, 6.8 | 9.9 | 13.0 |

The first client therefore understated the peer.
