# Disk reads and the event loop

## Problem

A lookup that missed the page cache read the index file on the event loop. With 1 ms per miss, unrelated sessions had a
p99 of 2 s. Reading raft's calls of `Storage.Entries` showed four more reads: appends for a lagging follower, the replay
after a restart, the search for membership changes before a campaign, and our own copy of the log at a split.

The simulation now inspects the call stack of every read and fails if it contains `Host.Run`. A flag in production code
would have been cheaper, but could not have run against the release.

## Index pages

| Option | Result |
| --- | --- |
| Look up before the write reaches the loop | Not built. Every commit would pay for a lookup that the memtables usually answer. |
| Warm the page cache in the background, and retry | Not built. With a small or busy cache, the page can be gone before the retry, for ever. |
| Return the lookup's result from the background | Not built. The result can be stale, and each new kind of lookup needs its own code. |
| **Attach the pages to the write, and evaluate it again** | Pages are immutable, so nothing is stale. Each round adds one, so it ends. |

The loader also runs the two common lookups, which saves a round per run. A read loads its pages on its own task and
keeps its first barrier. The record of a large commit stays the current large write while it waits, because a seal must
not separate it from its fragments.

## Log entries

etcd raft 3.7 has no "try later" for `Entries`. `ErrCompacted` makes it send a snapshot or panic, and an empty result makes
`HasReady` spin and the membership search panic. It only needs each entry's type and size, so it gets placeholders of the
right size, and its flow control stays exact. The messages then wait in order while another task reads the data. Paced
catch-up appends now hold no data while they are queued.
