# Framework adapters: deletions, restores and clocks

**Problem.** The LangGraph savers of 51fb73e stored a whole checkpoint again when its parent was missing, which undid a
deletion during a turn. They chose the latest checkpoint by its ID, which is a worker's clock. The Agents SDK adapters
and the Claude store refused what exceeded a commit.

## Refusing the writes of a run whose thread was deleted

| Option | Result |
| --- | --- |
| Refuse a checkpoint whose parent is missing | Necessary, but pending writes and a subgraph's first checkpoint have no parent, and can hold the whole history. |
| Also refuse those if their checkpoint is missing | With the default durability they legitimately overtake it. Not built. |
| Keep early writes in memory until their checkpoint arrives | It acknowledges what is not durable, and a subgraph must read its own checkpoints. Not built. |
| A tombstone in the session | `qcommit delete`, retention and a restore leave none. Not built. |
| Always wait for the missing checkpoint | A caller that awaits `put_writes` before `put` would fail, although the in-memory savers accept it. Not built. |
| Wait only on a thread on which the saver has seen a loss (chosen) | No request is added for other threads. The saver keeps two checkpoint IDs per thread outside its cache, because an eviction must not hide the loss. |

A prune must not look like a loss, so it stores the last 1,000 removed IDs in a field that older SDKs ignore.

**Wrong guess.** With durability `exit`, the root checkpoint is stored last, so a subgraph cannot wait for it. The first
version accepted such a subgraph once the thread had been read again. Tests with a `get_state` or a new conversation
after the deletion showed the history written back. The subgraph now depends on the checkpoint from which its run began.
Python finds that in a context variable. TypeScript finds it by `config.writer`, which a run shares with its subgraphs.

## Order

Sequence numbers in the log replace IDs. Two cases needed more. A thread that is copied newest first would open at its
oldest checkpoint, so a late parent precedes its child. A subgraph's checkpoint can overtake the root checkpoint under
which it ran, and a replay asks for the subgraph's checkpoints before that one, so `before` compares the root checkpoints.

## Threads that a restore corrupted

Skipping the checkpoints with a missing chunk is not enough. The first checkpoints of the corrupted turn lack no chunk,
but inherit the message list from the lost turn, and a lost value looks like an empty channel. They would open as an
empty conversation. So a checkpoint after a gap is also incomplete if it has no value for a channel that lacks a chunk later.

## Writes that exceed a commit

The cached sessions already had begin and end markers, and needed only a record kind for the pieces of a message. The
Agents SDK adapters append without a read, and those markers would make each append a compare-and-swap. Their parts carry
a write ID instead, so that other appends can come between them.

**Wrong guess.** A first version made every commit of a large Claude append a compare-and-swap, and also the last one of
a large Agents SDK append. An 18 MiB entry then completed only when the other worker stopped after 15 s: in the Claude
store with an append every 100 ms, and in the Agents SDK session with back-to-back appends. The Claude store now writes
its parts unconditionally and then a small conditional reference. An Agents SDK append checks its parts afterwards.
Both then completed within 18 of the other worker's appends. The exception is the Claude store against back-to-back
appends, where even the small compare-and-swap lost all its 100 attempts.
