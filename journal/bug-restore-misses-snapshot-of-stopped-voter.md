# A restore misses the snapshot of a stopped voter (open)

- **Found by:** the tester of the core, by reading. The simulation shows it.
- **Trigger:** a full voter installs a [blocked leader's snapshot](bug-lagging-full-voter-blocks-drain.md). Before the manifest's PUT, the leader's
  disk is lost, and the voter stops or loses the store. The operator then runs `init --restore` instead of starting that voter.
- **Effect:** the restore lacks that flush, and `extract` has only the commits in the third log. It says so, and exits with 1.
- **Fixed parts:** a voter that runs [publishes the manifest itself](bug-extract-skips-unpublished-snapshot.md), and so do `recover` and any later leader.
- **Test:** `TestExtractionHasCommitThatFullVoterHasDropped` with `-known-bugs`.

| Option, not built | Why |
| --- | --- |
| The voter keeps its entries until the publication | The snapshot is what commits the manifest, and the log store has no log with a gap. |
| The leader stores the manifest under another key first, and a restore adopts it | The bucket cannot show whether it was committed. Its versions can be those of [other, acknowledged commits](bug-feed-adopts-uncommitted-flush.md). |
| `extract` reads the flush's objects | It helps only until the restored cluster collects them. |
