# The Python adapters do not guess

## The problem

The LangGraph saver took the order of checkpoints from the log, because checkpoint IDs come from the workers' clocks. A copy
of a thread can be stored in any order, so the saver inferred its direction from parents, from a marker on listed objects, and
from IDs. A `generation` counter told it which runs overlapped. Five fixes of copies later, a serialized listing still opened
at an older branch, and no further rule could help: two copies with opposite meanings made the same calls.

## The order of checkpoints

| Option | Result |
| --- | --- |
| The order of the log, without inference | Every newest-first copy of a forked thread opens at the wrong branch, and `list` returns the newest first. Not built. |
| The order of IDs, as in LangGraph's savers | Copies are right, but a worker with a slow clock hides its own completed turn. Not built. |
| IDs, and a child follows its parent | A fork or replay of an old checkpoint on a slow clock is still hidden. Not built. |
| IDs, and a checkpoint follows all that its writer has read | Chosen. |

The writer stores the greater IDs that it must follow, which makes the position a hybrid logical clock. With synchronized
clocks the list is empty, and the order is exactly that of `InMemorySaver`. Otherwise a returned checkpoint has the list as a
plain field, so it survives serialization. Positions are comparable between namespaces, which also removed three special
cases from the comparison of a subgraph's checkpoint with that of the root graph.

The cost is that a direct `put` of a checkpoint with a lower ID no longer becomes the latest, unless it descends from the latest.

The old rules remain as a decoder of stored records (`_legacy_order.py`), so the package did not shrink. Each of the three
earlier Python SDKs stored 40 seeded threads with forks, prunes, copies in random order, and clocks that differ by an hour. The
new reader and that of release 0.4.0 returned the same checkpoints in the same order for all 120. Both differ from what the
writing SDK itself read in 16 threads of 51fb73e, and, in the listing but not the latest checkpoint, in 2 of bd29a1d.
We keep the reading of 0.4.0, from which users upgrade. In 24 further seeds, the new SDK and that of 0.4.0 took turns on one
thread, and always agreed with `InMemorySaver`.

## Wrong guesses

- **The ages of checkpoints could go too.** Without them, both cases of overlapping runs on unequal clocks failed again. Neither
  run has read the other, so only a measurement can order them. The ages stay, and the counter is gone.
- **The identity of a run could go.** A subgraph with durability "exit" that runs after a deletion makes the same calls as
  the first run of a new thread. Only the object that the saver puts into the run's config distinguishes them. It depends on
  LangGraph's `__pregel_` config keys, but it only refuses and orders writes, and never removes data.
- **An update with a `step` of 0 and no stored parent has lost its state.** The differential test refuted that in 3 of 40
  seeds: the copy of an update of the first checkpoint looks the same. The saver now also requires that it has answered a read of
  a named checkpoint of that thread with `None`.

## Channel versions

LangGraph compares versions as strings. Ours had 12 digits and those of its savers 32, so a thread that was copied out ran no
node. Generating 32 digits would break every existing thread in the same way. Keeping each thread's width would leave those
threads uncopyable. Padding only on load would store checkpoints whose values an older worker cannot find. So the stored format keeps
12 digits, and the saver converts in both directions.

## Removals

- A thread without an `owner` that another prefix can name is neither deleted nor pruned until the caller passes
  `owns_unmarked_threads`. Only prefixes that end with a slash count as other prefixes. With all strings, every old thread would be ambiguous.
- `pop_item` returns the last valid item. `SQLiteSession` also deletes the invalid rows after it. We keep them, because another
  application may have written them.
- A replacement in parts is a chain of compare-and-swaps, so no concurrent item remains stored but invisible between its parts.
  A busy writer can now make it fail. It gets 5 attempts instead of 100, because each can leave parts of 4 MiB.
- A canceled write ends before the cancellation propagates. Before, about 1% of canceled appends took effect after the next
  `clear_session`. Now 0 of 230 do.
- A run must not recreate a deleted session. Treating "this object has read it" as a run would refuse ordinary appends, so the session uses
  only the `wrapper` that newer versions of the Agents SDK pass.

## Name resolution in the client

The lookup used to count towards the 3 s of a handshake, so a slower resolver stopped the client for good. If a fetch of the
partition map waited for every lookup instead, one hanging name would delay the retries at the other endpoints. So the fetch still
ends, and the lookup continues and serves the next one. The connection of a fetch is no longer reused for requests, because the
node has not confirmed its address, and even an IP address can lead to a proxy. That costs one more handshake when a client starts.

## Cost

`benchmark_langgraph.py` against three local nodes on a shared 32-core machine, with old and new alternating. A turn is the
median of the last nine, and the turn with a new saver is one sample. Times are in milliseconds.

| Turns | Turn, before | Turn, after | New saver, before | New saver, after |
| --- | --- | --- | --- | --- |
| 10 | 13.6, 13.6, 15.1 | 13.8, 14.2, 12.0 | 15, 17, 19 | 18, 16, 20 |
| 200 | 39.4, 36.7, 33.3 | 40.1, 31.3, 35.2 | 117, 101, 89 | 133, 97, 138 |

The single samples vary too much to compare, so we also timed the first read of a thread of 200 turns, 21 times each. The
medians were 82 ms before and 79 ms after. A thread with the old records takes 89 ms, because its order is decoded separately.
