# Compression of a commit's messages

## Problem

In prototypes, bytes written bounded the commit rate: 200,000 commits/s with 1,550 bytes each, 500,000
with 600. So messages are compressed once, before replication. But a commit is small, and the time is
short: a client that sends 300,000 commits/s from 8 cores has 26 us per commit for everything, and a
leader that validates 100,000/s on half a core has 5 us.

## Options

`go test ./internal/payload -run '^$' -bench 'Candidates|Payload' -benchtime 100ms`, on one core of an AMD
EPYC VM that other jobs shared. Single runs: a later run of the same code was up to 1.8 times slower, so
compare only within the table. A commit is 5 JSON chat messages around excerpts of prose (Newton's
*Opticks*) or of Go source, or random bytes. Cells are ratio, compression us, decompression us.

| Codec | Prose, 500 B | Prose, 1,550 B | Code, 1,550 B | Prose, 4,000 B | Prose, 65,000 B | Random, 1,550 B (us) |
| --- | --- | --- | --- | --- | --- | --- |
| s2 | 1.37, 0.5, 0.1 | 1.32, 3.0, 0.4 | 1.38, 3.0, 0.4 | 1.48, 10, 3.1 | 2.03, 186, 67 | 0.4 |
| huff0 | 1.42, 4.0, 2.0 | 1.58, 7.1, 2.9 | 1.50, 6.7, 3.0 | 1.67, 10, 5.4 | 1.74, 96, 60 | 16 |
| zstd fastest | 1.75, 9.6, 3.7 | 1.79, 12.8, 4.8 | 1.80, 13.9, 5.4 | 2.05, 28, 9.8 | 2.83, 411, 134 | 17 |
| with a checksum | 1.72, 9.4, 3.8 | 1.78, 13.0, 4.8 | 1.79, 14.4, 5.5 | 2.05, 28, 10.4 | 2.83, 426, 134 | 17 |
| with a 16 KiB dictionary | 2.14, 17, 4.5 | 2.28, 22, 8.3 | 2.44, 22, 7.0 | 2.56, 42, 15 | 2.98, 428, 138 | 24 |

minlz (fastest level, in the slower run, not kept in the benchmark) had 1.29, 2.9, 0.8 on prose of 1,550 B.

## Decision

- Below 192 bytes: uncompressed. That bound is an estimate from the size of a Huffman table.
- Below 2 KiB: huff0, with a static table where that fits (see below). zstd would store 12 to 19% fewer bytes, but takes twice the time to compress, half
  of the client's budget, and all of the leader's.
- From 2 KiB on: zstd (narrowed in the last section). Sizes are heavy-tailed, so these are few commits with a large share of the bytes,
  and the gap in ratio grows with the size.
- No zstd checksum: it costs little time, but the WAL record and the data object already have one.
- No dictionary: it has the best ratio, but exceeds both budgets, and this one came from the same text as
  the messages. A fixed dictionary would fit users' data less well and could never leave the format.
- s2 and minlz are the cheapest, but save the least of the resource that is the bottleneck.

The thresholds concern only the encoder. Every decoder accepts every codec.

## Wrong guess: codecs give up quickly on random bytes

Both take longer on 1,550 random bytes than on text, because they build a table of 256 symbols before they
see that it saves nothing. Counting the distinct values among 128 sampled bytes first cut `Append` on that
input from 25.8 us to 0.23 us, and left the ratios on text unchanged. Inspecting it takes 0.2 us.

## A static Huffman table

A profile of the load generator showed most of huff0's time in building and writing a table per commit, which
the leader then reads again. So one table for English, code and JSON is part of the format, and a commit gets
its own table only if that one saves less than a quarter. Its frequencies come from other files of the Go
distribution than those of the benchmark. `BenchmarkPayload` at 1,550 B, three alternating runs on one core:

| Table | `Append` (us) | `Inspect` (us) | Ratio, prose | Ratio, code |
| --- | --- | --- | --- | --- |
| Per commit | 9.1 to 9.8 | 4.3 to 4.5 | 1.554 | 1.482 |
| Static first | 3.8 to 4.1 | 2.2 to 2.3 | 1.540 | 1.464 |

Not storing the table almost pays for its worse fit. Text in other scripts pays for a failed first attempt,
which was not measured.

## Wrong guess: the benchmark above shows what Zstandard costs

Under `remnant`, 22% of the load generator's CPU was Zstandard: about 110 us for each commit of 2 KiB or more, where
the benchmark gives 28 to 41 us at 4,000 bytes. Three quarters of the match finder's time were two loads from its hash
table. The table has 256 KiB whatever the input's size, and goroutines move between cores, so it is rarely in the cache.
The library has no option for a smaller one. The delay queued the commits behind it, and was most of the generator's lag.

From 2 to 16 KiB, content now gets Zstandard only if `s2.EstimateBlockSize` says that matches alone halve it. Other
content gets Huffman coding. Single runs of `remnant` in one series of runs, 12 s each:

| | Generator lag, p99 (ms) | Commit p99 (ms) | Generator cores | WAL MB/s, all nodes |
| --- | --- | --- | --- | --- |
| Zstandard from 2 KiB | 1.4 | 3.8 | 3.7 | 125 |
| With the estimate (four runs, each with another unrelated switch) | 0.4 to 0.5 | 2.6 to 3.4 | 3.1 to 3.4 | 140 to 155 |

The cost is 12 to 24% more bytes for the benchmark's text. We accept it because latency is the first target, and because
the content that gains most from Zstandard, such as repetitive tool output, still gets it. The earlier rule is in `ea17c28`.
