# TypeScript SDK: transport, encoding cost and checkpoint layout

## The framed protocol and the cost of one process

**Problem.** Agents run in about 1,000 small Node.js processes. With the release (`73c4f65`), one core made 20,000 to
30,000 commits/s, and a new process needed 0.2 s for its first commit. It asked every endpoint for the partition map,
probed every replica, and kept its process alive. The goals were twice the commit rate, twice the loads of a 200-item
history, and a lone commit within 0.3 ms of the Go SDK's.

**Method.** `taskset -c 9 node scripts/compare-builds.js --endpoints LIST DIST...` alternates between builds, with 1 s
of warm-up and 2 s per run, in closed loops. Node.js 20.20; three nodes of 2 cores each on loopback and one virtual
disk. Other jobs kept the load average of the 32 cores at 15 to 140, so the CPU time of one build varied by up to 2x.
A commit has 5 messages of about 310 bytes.

| Case | Release | Now | Ratio of the medians |
| --- | --- | --- | --- |
| Commits/s, 256 writers | 25,900, 30,900, 24,700 | 63,000, 62,300, 48,500 | 2.4 |
| Its CPU per commit, µs | 32, 29, 34 | 13, 12, 15 | 2.4 |
| Commits/s, 4,096 writers | 20,000, 27,600, 19,700 | 44,500, 48,800, 48,000 | 2.4 |
| Loads/s, 16 readers, a new `QcommitSession` each time | 1,380, 1,570, 2,040 | 2,480, 3,070, 2,680 | **1.7** |
| The same with reused objects and unchanged histories | 1,980, 2,040, 1,550 | 4,050, 4,060, 5,550 | 2.05 |
| Lone commit after 0.5 s of warm-up, median ms (`benchmarks/interfaces`; Go: 0.92 to 1.2) | 2.5, 2.0, 1.6 | 1.5, 1.6, 1.5 | **0.5 ms above Go** |

Single runs of `benchmarks/interfaces` showed no loss elsewhere: 256 writers of one session went from 12,500 to
32,700/s, 256 tail readers from 10,500 to 12,000/s, connect and commit from 28 to 4 ms, 16 × 1 MiB from 198 to 158 ms,
10,000 × 20 B from 8.1 to 8.3 ms, and a read of 100,000 × 20 B from 105 to 59 ms.

### Commit rate

With 256 writers. Each row includes those above it.

| Build | Commits/s | CPU per commit, µs |
| --- | --- | --- |
| Release | 28,300, 26,200, 27,100 | 30, 37, 33 |
| Framed protocol, with the generated codec (and the write ordering added since the release) | 29,600, 29,200, 24,300 | 26, 28, 31 |
| Own codec: numbers instead of bigints, and strings written straight into a reused buffer | 30,700, 32,600, 30,600 | 24, 22, 23 |
| `TransientMap` | 49,900, 47,200, 32,600 | 12, 15, 17 |

**Wrong guess.** gRPC was expected to limit the rate. Batches had already amortized it.

**The collector.** After the codec, garbage collection was a third of the profile: `--trace-gc` showed minor collections
of 20 ms that kept 5 MB, with only 256 calls alive. V8 links a `Map`'s replaced hash table to its successor, which would
let one promoted table keep all later ones and their deleted calls. Copying the maps periodically (`TransientMap`) cut
the collector from 630 to 200 ms per run. With 4,096 writers it gains nothing, because those calls really do survive.

| Further option, three runs | Without | With | Decision |
| --- | --- | --- | --- |
| Send at 32 requests, before the end of the tick: commits/s | 35,200, 31,400, 43,800 | 39,100, 41,100, 45,200 | Kept. The node works while the client encodes. |
| `onread` instead of `data` events: commits/s | the same | 35,500, 33,700, 37,800 | Dropped. It also cannot apply to TLS on an existing socket. |
| `onread`: lone commit, ms | 2.0, 2.4, 2.0 | 2.1, 2.0, 1.5 | Within the noise |
| First sweep after 75 ms instead of 25: process CPU per commit at 28 commits/s, µs (release: 1,870 to 1,960) | 1,540, 1,530, 1,530 | 1,260, 1,270, 1,380 | Kept |

### A lone commit

| Median, ms | Go | TypeScript |
| --- | --- | --- |
| Runs of 8 s after 2 s of warm-up | 0.92, 0.83, 0.91 | 1.2, 1.0, 1.2 |
| Go for 1 s; the first 1,500 commits of a Node.js process | 0.91, 0.93, 1.0, 1.1 | 1.00, 1.31, 1.40, 1.41 |
| The same runs: Go without direct acknowledgment; a bare Node.js socket with prepared frames | 0.88, 0.93, 1.2, 1.2 | 0.86, 1.12, 1.10, 1.21 |

A warm process is at the goal, with no margin, and a new one misses it. The likely cause is code that V8 has not
optimized yet. Direct acknowledgment gives Go 0 to 0.2 ms here for three times the response packets, and was not built.

### History loads

After the transport and the codec, the adapter still searched each message's bytes for the base64 marker, and `readAll`
used `flatMap`. Without those, `JSON.parse` is half of the profile. Decoding 200 items in a loop takes, in µs:

| Option | Median of 7 |
| --- | --- |
| Before | 297 |
| Search the decoded string instead (kept) | 205 |
| Latin-1 decoding for ASCII messages | 247 |
| One `JSON.parse` of the joined messages, which could also merge two invalid ones | 247 |
| `JSON.parse` alone, the floor | 151 |

So only parsing less gives 2x. Loads/s of an unchanged history, against 1,420, 1,560 and 1,550 for the release:

| Option | Loads/s | Decision |
| --- | --- | --- |
| Read everything, compare the bytes with the previous read, and copy the parsed items | 2,270, 4,040, 3,360 | Kept (`ItemCache`). It cannot be stale. It starts at an object's second read, and a `WeakRef` bounds its memory. |
| Read only the new messages, and copy the others | 8,840, 15,300, 15,200 | Dropped. After a restore that lost unflushed commits, the same `rewriteVersion` and index could name other messages, and the cache would stay wrong. |

A first load gains nothing from either, and misses the goal.

### Start of a process

Medians of 7 runs, in ms. Each row includes those above it.

| Build | Import | Connect and first commit | CPU of the whole process | Resident MiB |
| --- | --- | --- | --- | --- |
| Release | 134 | 75 | 322 | 60 |
| Framed protocol; one endpoint is asked, its connection is kept, and the map's leader is trusted | 57 | 18 | 187 | 52 |
| Own codec, without `@bufbuild/protobuf` | 33 | 19 | 162 | 47 |
| Bundled | 17 | 16 | 129 | 47 |

The rest is mostly `node:net` (4 ms), `node:crypto` (4 ms) and `xxhash-wasm` (5 ms, and 3 ms to instantiate).

A `stat` or a tail read of a lightly loaded client uses the connection for small writes, with a `size_limit`. A process
that commits and reads tails therefore has one connection per node instead of two. Full reads do not, because a node
applies the limit only after it has fetched the commits.

`unref` does not suffice for an exit: a pending write to a paused node keeps the event loop alive. The sweep closes
such a connection once it has no request.

### Compression

Node.js 20 has no Zstandard. `@bokuweb/zstd-wasm` at level 1, on this repository's docs, takes 11 ms to load and:

| Input | Ratio | Compress, µs | Decompress, µs | The whole operation without it, µs |
| --- | --- | --- | --- | --- |
| 1,550 B | 1.7 | 43 | 16 | 13 for a commit |
| 62 kB | 2.4 | 965 | 332 | 370 for a load |
| 256 KiB | 2.5 | 4,730 | 1,150 | |

It would quadruple the CPU of a commit and double that of a load, and 55 MB/s is slower than a data center's network.
The SDK therefore neither sends nor accepts payloads. The built-in Zstandard of later Node.js versions was not tried.

## Encoding under gRPC

**Problem.** With 1,024 writers of 1 KiB, the client's one thread limited the commit rate.

`node --cpu-prof scripts/benchmark.js` showed the generated encoder (`ts-proto`) as the largest cost besides garbage
collection: it grows its buffer by doubling and copies the result, once for the request and again for the batch.
Then `src/encoding.ts` framed the two fields that hold messages in buffers of the exact size, and the commit IDs of
one millisecond shared their random part. Two alternating runs of each, `node scripts/benchmark.js HOST:PORT 3`,
three nodes on tmpfs, on a busy machine:

| Case | Before: commits/s, CPU per commit | After |
| --- | --- | --- |
| 1 KiB, 1 writer | 490 and 576, 868 and 743 µs | 533 and 476, 756 and 900 µs |
| 1 KiB, 1,024 writers | 16,810 and 17,055, 46 and 49 µs | 27,433 and 22,122, 27 and 31 µs |
| 1 MiB, 8 writers | 128 and 111, 4,103 and 5,178 µs | 141 and 131, 4,619 and 4,392 µs |

**Wrong guess.** Under the profiler, the change halved the CPU time of a 1 MiB commit (11.3 to 5.3 ms). Without it,
the difference is within the noise. A single writer is unchanged too.

## Checkpoint layout

**Problem.** LangGraph stores the whole value of each changed channel, so a conversation's thread grows quadratically.

- One session per thread makes a checkpoint one commit, but loading it reads every earlier value. Reading backwards
  does not bound that: a channel may not have changed since the first checkpoint.
- Two sessions (chosen): the log names each value by its message index in the other. A checkpoint costs two commits,
  and loading reads only its own values. Neither layout was timed.

Values are keyed by channel version, and two forks of a thread would produce the same integer version. The
checkpointer therefore adds a random fraction to each version.
