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

## The send delay was a priority problem

At 200,000 deltas/s and at 80,000 commits/s of `fleet`, the send delay had a p99 of 2 to 4 ms, which voided the runs. **The wrong guess was that the generator lacked cores.**
It used 11 to 13 of its 18. The Go runtime polls descriptors, and so the `timerfd`, only when no goroutine is runnable. A generator thus waited until a whole round of responses was handled.
The runtime checks its own timers between any two goroutines, and runs the woken one first. A first change therefore added a read deadline, 150 us after the due time.
That does not help a generator that the poller has already queued behind the receivers. It now sleeps on a timer of the runtime, and the `timerfd` only ends the runtime's idle sleep.

The workloads, the drawn sessions and the bytes of every request are unchanged. Shares are those of the generator's profile under `fleet`, before and after.

| Change | Its own effect |
| --- | --- |
| The read deadline | Not measured alone. No other change here shortens a wait for the poller. |
| The runtime's timer instead of the deadline | The median delay fell from 0.09 or 0.10 ms to 0.06, on a busy machine. The p99 of `streams` did not change: 0.88 and 0.86. |
| Kernel time slices of 0.1 ms, as in a node | No gain: a p99 of 1.1 to 2.0 ms with them, and 0.9 to 1.8 without, in different sittings. Not adopted. |
| The SDK's sockets and the timer use raw system calls | The runtime's monitor thread took 5.1%, because each ordinary call after an idle time wakes it for about 50 short sleeps. It is now below 1.2%. |
| An encoder for the static Huffman table, without a histogram | 1.5 us instead of 2.4 for 1,560 bytes; 4.7% fell to 2.5% |
| Reads reuse goroutines | Stack growth took 1.9%, and is now below 1.2%. |
| A table of first slots replaces the binary search for a session | It took 1.2%, and is now below 1.2%. |
| A read's messages are prefetched before they are verified | 3.0% fell to 2.0%. |
| An asynchronous commit to an idle connection is written by its caller | Not measured alone. On a connection with requests in flight it would prevent batches. |
| Collections are up to 12 s apart | Not measured alone. Before, 45% of the late sends of `fleet` at 100,000/s were in a mark phase. A process takes about 500 MB instead of 200. |

Together, `fleet` at 80,000/s takes 7.2 cores instead of 11.0, and its send delay has a p99 of 0.42 ms instead of 3.9. Those are consecutive runs on an idle machine, with 0.03 and 0.44 cores of steal time.

**`streams` gained much less.** It takes 12 cores at 200,000 deltas/s, as before. With 17 processes of one processor the send delay has a p99 of 0.86 to 1.6 ms, against 2.85 in one earlier run, and is below 1 only with at most 0.2 cores of steal time.
With two or three processors per process it is still 1.6 to 3.0, and the cause is not known. At 400,000/s the generator takes 15 of its 18 cores, and is late by 3.5 to 3.9.

## The workloads in release 0.5.0

| Workload | Commits | Other traffic, as a share of the commit rate |
| --- | --- | --- |
| `remnant` | 30,000/s on 60,000 sessions that live 100 to 300 s. Log-normal session rates, plus 10% of commits by Zipf. Log-normal counts (mean 5) and sizes (mean 310 bytes). Twice the base rate for 250 ms in every 5 s. | Reads of the last 20 messages 10%, full reads 0.2%, one list per 30,000 commits. A tenth of the sessions trim themselves; a fifth are deleted when they end. |
| `fleet` | `remnant` from 1,000 independent clients. A client lives 2 minutes on average, and its successor starts without connections. | That of `remnant`, with 20% tail reads |
| `sidebar` | `fleet` on the sessions of 3,000 users with a routing key each, and 20 live sessions on average | That of `fleet`. A third of the rate lists the 20 most recent sessions of an active user. |
| `turns` | `fleet` in turns: one client reads a session's tail and makes 1 to 20 commits to it, one at a time. The next turn may go to any client of the process. The Zipf share raises a session to at most 10/s. | That of `remnant`, with one tail read per turn (9.5%) |
| `append` | 5 messages of 310 bytes, one commit in flight per session, no bursts. 90% uniform, 10% by Zipf with at most 100/s per session. The peers are measured with the same traffic. | None |
| `agent` | 3,000/s on 10,000 sessions, 3 messages of 1,300 bytes on average. 0.2% have a message of 1 to 4 MiB; 1% replace the history. | Full reads 10%, tail reads 10% |
| `hot-session`, `read-storm` | 150,000/s, and 100/s, of one message of 100 bytes to one session. They disturb another workload too. | None, and 150,000 tail reads/s |
| `upload` | 10/s on 64 sessions, 4 messages of 4 MiB. `benchmarks/isolation.sh` runs it beside another workload. | None |
| `history` | 200/s on 4 sessions, 15 messages of 4,000 bytes. One in 250 replaces the history, so a session has 15 MB on average. | Full reads 10% |
| `resume` | 2,000/s. Half go to sessions of about 3 commits, half are first commits to 200,000 stored sessions. | Cold reads of stored sessions 5% |
| `streams` | 400,000 deltas/s from 152 clients, by writers. A live session has 20 deltas/s on average, at log-normal rates, of 5 to 200 bytes (mean 39). It is one turn of about 400 deltas, which is opened 20 deltas ahead and closed at its end. | 1 to 3 watchers per session, on other clients |
| `streams-browsers` | 100,000 deltas/s of `streams` | The watchers are event streams at random nodes of `--http-urls`. Each disconnects after 30 s on average, and resumes. |
| `streams-fan-out` | 100,000 deltas/s of `streams` | Four sessions have 5,000 watchers each |

Text payloads are JSON messages of Zipf-distributed words with random base64 tokens. Zstandard compresses
them 1.9:1 per commit and just under 3:1 in bulk. `--payload random` is incompressible.

| JSON field | Meaning |
| --- | --- |
| `commits_per_s`, `deltas_per_s` | Acknowledgments, divided by the duration or by the time until the last one if that is longer |
| `commit_p50_ms`, `commit_p99_ms`, `commit_p999_ms` | All commits. Quantiles are at most 0.8% too high. |
| `longest_stall_ms` | The longest time until a commit succeeded or failed |
| `error_count`, `error_counts`, `violation_count`, `violations` | All requests, including the untimed warm-up |
| `seconds`, `windows`, `worst_window_p99_ms` | The same figures for the commits of each second and each 10 s |
| `latencies` | By kind of request, such as `tail_read`, `list` and `delivery`. A delivery is timed from its delta's scheduled time. |
