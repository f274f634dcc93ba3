# Framework adapters: storage in proportion to the conversation

**Problem.** LangGraph passes the whole message list to each checkpoint, and the first saver stored it whole. With delta
channels it read the whole log once per ancestor. `benchmark-langgraph.js`, three alternating runs on a loaded machine:

| Chat | 73c4f65 | Now |
| --- | --- | --- |
| 150 turns (0.66 MB), written | 110.5 MB | 1.84 to 1.85 MB |
| Its last turns, read | 1.9 MB | 0, or 1.8 MB with a new saver |
| Its last turns, ms | 118, 101, 73 | 72, 121, 55; with a new saver 103, 158, 94 |
| Turn 40 with a delta channel, read | 36.4 MB | 0, or 0.37 MB with a new saver |
| The same with a new saver, ms | 929, 1,162, 769 | 39, 54, 34 |

A run of 73c4f65 with 150 delta turns was stopped before it finished. The chunking accounts for the written bytes, one
traversal of the log for the reads with a new saver, and the cache for the rest.

| Option | Result |
| --- | --- |
| Store list elements separately | Misses a list inside an object, a `Send` or a subgraph's input, and calls the serializer per element. Not built. |
| A binary delta against the channel's previous version | A subgraph has a new namespace in each turn and returns the whole list as a write, so both stay quadratic. Pruning must rebase chains. Not built. |
| Content-defined chunks, with one flat list of IDs per value | The list is about 3% of the value, which is still quadratic. Not built. |
| The same, with the list of IDs chunked again (chosen) | Independent of the serializer and the state's shape. Pruning keeps the reachable chunks. |

IDs are random rather than hashes. The cache already maps content to IDs, and a hash would let a reader of an encrypted
thread confirm a guess. Python finds boundaries with `bytes.translate` and `bytes.find`, to avoid a loop over bytes.

Once a thread is small, it fits in one session, which replaces the tombstone protocol of `sdk-adapters.md` by one
compare-and-swap. The cost is a cache, and a serializer whose outputs share nothing now makes the first read as large
as all values together.

The Claude Agent SDK store uses the same cached session. A session per subagent would need no cache, but its cascading
delete would not be atomic, and each resume would need a `list`, which asks every partition.

**Wrong guess.** A test expected a prune to keep the checkpoint that took a delta channel's snapshot. Its child inherits
the snapshot by version, so the child is the oldest that is needed.
