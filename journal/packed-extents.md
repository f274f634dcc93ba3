# Packed extents: small commits are compressed together

## Problem

A token stream commits deltas of 5 to 200 bytes, about 20 a second. A plain extent stores a version, an index, a count and a time in front of each,
and a payload header: 18 bytes. A payload below 192 bytes is not compressed, because there is nothing to learn from. Deltas with a mean of 40 bytes
therefore took 1.46 stored bytes per byte. The target is 0.5 for content that compresses 3:1, with at most 3 bytes uploaded per stored byte.

## Roofline

Every commit keeps its version and its time in microseconds. In a partition with 67,000 commits/s, a session's version advances by about 3,300 per delta,
which is 13 bits of entropy. The interval of 50 ms is 17 bits, but the version predicts all except 12 of them. The length takes 6 bits. That is 3.9 bytes,
or 0.10 per byte, beside 0.33 for the content.

## Options

| Option | Result |
| --- | --- |
| Join the commits of a flush into one | Rejected. Export, the change feed and `with_commit_times` promise each commit. |
| Compress the plain extent as a whole | Rejected without a measurement. The numbers between the deltas would end every match and spoil the literals' Huffman table. |
| Compress across sessions | Rejected. A read would fetch, and an erasure would have to copy, other sessions' messages. |
| A fixed dictionary | Not built. It would help short extents of English, and would be part of the format forever. |
| Columns of varints | Estimated at 5.5 bytes per commit |
| **Columns in an Elias-gamma code with a width per column, and one Zstandard frame** | 4.4 bytes per commit |

Stored bytes per byte of deltas, for log-normal sizes with a mean of 40. The benchmark's text is random words with a seventh of base64. The strongest Zstandard level
compresses 25 KB of it only 2.4:1, and 25 KB of this project's documents 2.9:1. Times are per delta, on a busy machine.

| Deltas per extent | Level | The benchmark's text | Documents | Packing | Unpacking |
| --: | --- | --: | --: | --: | --: |
| Any | Plain | 1.46 | 1.46 | | |
| 40, as in a flush | **Fastest** | 0.70 | 0.68 | 0.7 to 1.0 us | 0.35 to 0.47 us |
| 40 | Default | 0.68 | 0.65 | 1.4 us | 0.54 us |
| 640, as after a merge | Fastest | 0.55 | 0.53 | 0.9 us | 0.34 us |
| 640 | **Default** | 0.53 | 0.51 | 1.1 us | 0.35 us |
| 640 | Better | 0.53 | 0.50 | 2.0 to 2.3 us | 0.35 us |

So a delta takes its compressed content plus 4.4 bytes. That is 0.44 for content that compresses 3:1 within one session, and 0.53 for the benchmark's text.

In a cluster, 150 s of `streams` at 10,000 deltas/s committed 58.8 MB. After the merges the whole bucket had 35.6 MB, which is **0.60 and misses the target**, and 2.1 bytes had been uploaded per stored byte. Each turn of that
workload is a session of its own, with 400 deltas on average and an index entry. Each delta is also in quotes, which cut the words that the compressor would match.
The shares of these causes were not measured. A clear gain needs context from outside the session, such as a dictionary.

## Decisions

- **Flushes pack too.** With plain flushes, 1.46 plus one merge of 0.53 would be 3.8 uploaded bytes per stored byte.
- **A merge forfeits the credit of the bytes that it saves.** A flush earns 2.9 times its size, but it is a third larger than what stays.
- **Larger commits keep their payloads,** also inside a packed extent, and an extent with few small commits stays plain. Ordinary sessions therefore cost
  no compression in the background, and the Go SDK still receives their payloads as they were committed. At first a quarter of the bytes was enough. With 600,000 sessions
  of `fleet`, whose extents are short, that held by chance and cost 2.4 us per commit. Three quarters of the commits must now be small too, which
  still cost 1.6 us. A small commit therefore has at most 512 bytes instead of 2 KiB.
- **The writer appends plain commits and packs them in place** when the extent ends. Extents, objects and segments end as before, and every reader gets the new layout
  from `DecodeExtent`.
- **The disk cache stays plain.** Three replicas would each pay for the compression, and every tail read for the decompression.
- **The rebuild of a lost object** needs the same bytes again. It packs an extent if its plain form is longer than the index says. A test shows that the encoder's output does not
  depend on its earlier input. Another version of the library may give another length. The rebuild then fails and the inputs stay, as when an input is damaged.
- The erasure tests searched objects for the bytes of removed messages, and would have passed trivially. They now also decompress every frame that they find.

## What remains

An ordinary commit also has a deduplication record of about 45 bytes for 5 minutes, of which 24 are hashes. It is uploaded once, and is not part of these figures.
A commit with a writer's sequence has none.
