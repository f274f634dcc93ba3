# A restore misses the snapshot of a stopped voter

Fixed by [deleting that snapshot](full-voter.md). The rest of this entry describes release 0.4.0.

- **Found by:** the tester of the core, by reading. The simulation shows it.
- **Trigger:** a full voter installs a [blocked leader's snapshot](bug-lagging-full-voter-blocks-drain.md). Before the manifest's PUT, the leader's
  disk is lost, and the voter stops or loses the store. The operator then runs `init --restore` instead of starting that voter.
- **Effect:** the restore lacks that flush. Once the restored cluster has collected its objects, `extract` has only the commits in the third log. It says so, and exits with 1.
- **Fixed parts:** a voter that runs [publishes the manifest itself](bug-extract-skips-unpublished-snapshot.md), and so do `recover` and any later leader.
  `extract --store` reads the flush from the objects that the voter's snapshot names, and derives the removals from each session's previous head.
  That is safe, because an installed snapshot is committed. The first search for orphans is at most a minute after a restore.
- **Test:** `TestExtractionHasCommitThatFullVoterHasDropped` compares that output with the leader's log. With `-known-bugs` it first deletes the index files.

| Option, not built | Why |
| --- | --- |
| The voter keeps its entries until the publication | The snapshot is what commits the manifest, and the log store has no log with a gap. |
| The leader stores the manifest under another key first, and a restore adopts it | The bucket cannot show whether it was committed. Its versions can be those of [other, acknowledged commits](bug-feed-adopts-uncommitted-flush.md). |
| The leader stores a marker before the snapshot, and a restore then retains the range's objects | It would close the remaining case. It needs a new key with its own collection, and suspends the range's erasure until an operator acts. |
