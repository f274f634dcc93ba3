# SDK adapters: atomic operations and exact values

## LangGraph: two sessions, one atomic operation

**Problem.** `put` wrote the values and then the log, and `deleteThread` deleted the log and then the values. A test that
runs one operation before each request of the other found checkpoints without values. A run that continued after a
delete also lost every unchanged channel.

| Option | Result |
| --- | --- |
| One session per thread | Atomic, but loading reads every earlier value, which is quadratic. A backward scan does not help for a new subgraph's namespace, which has no checkpoint to stop at. Not built. |
| A session of values per incarnation | Finding the orphans of an interrupted delete needs a `list`, which asks every partition. Not built. |
| A tombstone in the log, and a compare-and-swap for each checkpoint (chosen) | Keeps the stored layout. Any writer completes an interrupted delete. |

**Wrong guess.** Serializing a client's checkpoints of one thread seemed free. The time of 150 parallel subgraphs, in
three alternating runs on a local cluster on a busy machine:

| Design | Release, ms | New, ms |
| --- | --- | --- |
| Serialized (one run, of a longer test) | 1,905 | 8,616 |
| Concurrent checkpoints share one compare-and-swap | 574, 437, 629 | 1,532, 1,171, 1,342 |
| The client also caches its recent checkpoints instead of searching the log for the parent | 810, 628, 600 | 664, 580, 690 |

Percent-encoded threads are moved rather than read alongside the new sessions. Otherwise a delete by prefix would remove
the new part, and the old part would reappear.

## A resumed watch

An index cannot reveal a replacement that is at least as long as the old history, and `rewrite_version` does not
distinguish a creation from a truncation. Checking only for an index beyond the end, or remembering the last page in the
client, keeps old programs running but still skips messages after a restart. The rewrite version is therefore required.

## Python: several event loops

A dispatcher per loop would leak connections, because `Runner.run_sync` never closes a thread's loop. A client instead has
one for its first loop and one on the background thread. The adapter at first used either. When a worker thread's loop was
the first, its garbage collection printed "Event loop is closed", so the adapter now always uses the background thread.

With the type checks and the ordered queue, 256 tasks used 37.5, 33.8 and 28.0 µs of CPU per commit of five messages,
against 27.7, 23.4 and 24.7 µs for the release, in alternating runs. The three changes were not timed separately.

## Export

DuckDB 1.5.1 rejects a file with one escaped lone surrogate, even with explicit columns. It accepts `\u0000`, `1e999` and
400-digit integers. Duplicate keys, and a base64 line after its sample, fail only its schema inference. Rewriting the
escape would alter the message, so such a commit is exported as base64.
