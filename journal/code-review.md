# Code review

Scope: `replication`, `partition`, `node`, `daemon` and garbage collection line by line, and the whole
tree for dead code, duplication and vocabulary. Each test below failed before its fix.

| Bug | Fix | Test |
| --- | --- | --- |
| A restart loop of 1,024 boots (17 minutes with `RestartSec=1`) removed the witnessed boot from the disk's history. The intact disk then counted as rolled back. A cause shared by all nodes would have retired every WAL. | A position before the history counts as contained. | `TestRestartLoopIsNotMistakenForRollback` |
| With `--retention`, a leader whose clock was fast deleted live sessions. A slow one dated commits in the past, with the same result later. | Frames carry the wall time. A delete needs two clocks, and a commit's time is at least that of the earliest follower. | `Test{Fast,Slow}ClockOfLeaderDoesNotDeleteSessions` |
| A leader 48 h ahead dated commit IDs itself and expired them. The watermark then refused every SDK commit until that date, even after the clock was corrected. | Expiry needs two clocks. | `TestFastClockOfLeaderDoesNotExpireLaterCommitIDs` |
| With stalled disks on both followers the leader stays, and its barriers never ended. Canceled reads and queued writes kept their units of the node's limits, which all partitions share. | Both are refused after 2 s without progress. | `Test{QueriesEnd,QueuedWritesAreRefused}WhileQuorumDisksAreStalled` |

Rejected for the last one: waiting on the request's context. It needs a second wake-up source for each
read, and leaves the callbacks queued.

## Second pass

| Bug | Fix | Test |
| --- | --- | --- |
| An ancestor's index file is collected once its descendants have stored manifests without it, which can precede their `published` entries. If all replicas then lacked the local file, none could open a tree, and a leader without a tree published nothing. The partition never served again. | A leader without a tree still stores its newest manifest and commits the `published` entry. | `TestPartitionOpensAfterCollectionOfAncestorsIndexFile` |
| A node that retired and returned at another address deleted `retired-wal-*` as soon as it had joined. | Every node with replicas counts as the predecessor until it answers a probe. | `TestRetiredLogIsKeptUntilPredecessorAtAnotherAddressIsReplaced` |
| Each election restarted the hour before the retention scan, and the scan itself. | The replica keeps the due time and the position. | `TestFrequentElectionsDoNotPostponeRetention` |
| Each election or split restarted the delays before the rewrite of inherited objects and before the search for orphans, so erased bytes stayed in a parent's objects. | `compaction.History` keeps the timers per node. | `TestFrequent{ElectionsDoNotPostponeCollectionOfSplitParent,SplitsDoNotPostponeErasure}` |
| Elections more frequent than `--dedup-window` kept every deduplication section, so manifests and index files grew without bound. | The same | `TestFrequentElectionsDoNotPostponeDedupExpiry` |
| If all nodes came back at new addresses, none ever reached another, although `--join` named them. The compatibility test found it. | A report that arrives through a seed makes the receiver try the reported address. | `TestAllNodesMoveToOtherAddresses` |
| An erasure job of up to 16 GiB that outlasted every term never finished. | A canceled job halves the next one. | `TestErasureThatOutlastsEveryTermIsDivided` |

Rejected:

- Delaying the collection of an ancestor until the bucket proves the `published` entry. A half's first
  manifest can already lack a file that its last published one needs, so no manifest is such a proof.
- Storing the node ID beside the WAL. Directories that the first release retired do not have it.
- Deriving the timers from wall times in the manifest. The first release would drop the new fields, and a
  manifest's key would no longer determine its content.

Not a bug: `maxUnsyncedBytes` applies only during a stall. A stall is an oldest unsynced record above 400 ms,
which includes its time in the queue (`TestSyncAgeIncludesBacklogOfSlowDisk`). A leader therefore holds at most
256 MiB or 0.5 s of writes, and a follower 4 MiB per group, which is raft's window.

Left as they are: the timers and the WAL's erase interval restart with the process, and `Host.peers` keeps one
small entry per node ID ever seen.

`deadcode -test ./...` reports nothing. The largest matches of `duplicates` outside generated code are
schemas, import blocks and flag declarations.
