# The load generator

## Problem

The headline figures are p99 latencies from the scheduled time, at up to 400,000 commits/s, with every answer
verified, from several machines that write to the same sessions. Any delay in the generator is reported as the
cluster's. A log of acknowledgments would take 16 bytes per commit, 2 GB for 5 minutes at that rate.

## Verification without a log

A message contains its commit's key, its position and the commit's message count. The rest is a slice of a
fixed 16 MiB corpus, chosen by a hash of those, the session and the length. Any process can therefore check
any message, also one written by another machine or an earlier run.

Acknowledgments are added to one checksum per 32 message indexes. The sum is commutative and covers only the
process's own commits, so processes need no communication. A single sum per session was the first idea, but a
trim would have to subtract messages that nobody remembers. Trims are aligned to the blocks instead, which still
cuts commits in the middle. Deletes and history replacements cannot be ordered against another process's commits
without communication, so they occur only in sessions with one writing process. The chaos test's recorded
history covers their contended forms.

The first text corpus had one random token per 45 words. It compressed 1.97:1 per commit but 3.18:1 in bulk,
above the 3:1 limit. One token per 28 words gives 1.90:1 and 2.98:1.

## Pacing

Measured with `append` for 4 s against a throwaway gRPC server that acknowledges at once. The generator had 8
pinned cores of the 32-core development machine, whose other cores were busy with builds. Single runs, so the tails are
noisy. "Lag" is the p99 of the time from a request's scheduled time until its generator reached it.

| Generators | Load | Lag | Commit p99 | Cores |
| --- | --- | --- | --- | --- |
| 1 | 30,000/s | 1.04 and 1.39 ms | 2.9 and 3.8 ms | 1.8 |
| 3 | 30,000/s | 0.41 and 0.46 ms | 2.8 and 4.3 ms | 2.5 |
| 4 | 200,000/s | 6.5 ms | 8.5 ms | 6.6 |
| 6 | 200,000/s | 0.34 ms | 4.0 ms | 6.7 |
| 8 | 200,000/s | 0.56 and 0.89 ms | 4.1 and 8.8 ms | 7.2 |
| 6 | 300,000/s | 3.2 ms | 12.5 ms | 7.4 |
| 8 | 300,000/s | 106 ms | overloaded | all |
| 8 | 400,000/s | 344 ms | overloaded | all |
| 8 | 400,000/s, random payloads | 1.7 and 4.5 ms | 13 and 22 ms | 7.6 |
| 6 | 400,000/s, random payloads | 0.78 ms | 6.8 ms | 7.0 |

The first guess was one generator per 50,000 commits/s. That keeps each about 85% busy, because the SDK compresses on
the calling goroutine, and queueing then dominates the tail. One generator per core was worse in another way:
generators that are behind never yield, so the goroutines that send and receive starve. The rule is now one
per 10,000 commits/s, on at most three quarters of the cores.

At 300,000/s a commit cost 25 µs of CPU: 10.3 in the SDK's Huffman coder, 2.5 in copying from the corpus, about 3 in the
rest of the generator, and the remainder in the SDK, gRPC and the runtime. Loading the messages' cache lines before copying
them took the 2.5 µs to 1.9. With that coder, 400,000 text commits/s need more than 8 cores.

With `GOGC=400` a collection of about 10 ms ran every 3 s at 200,000/s. `GOGC=off` lowered the lag's p99.9 from 3.8 to
0.7 ms, but is not usable for long runs.

Generators sleep on a `timerfd` through Go's poller. `time.Sleep` and `nanosleep` were not measured here: the
peer benchmark had already shown that the first is rounded up to 1 ms, and the second holds a processor while it sleeps.
