# One wrong WAL bit and a late node silently lose a commit

- **Found by:** the tester of the documented limits.
- **Symptom:** a commit was on the leader and one follower. That follower's last batch was damaged, or its disk was rolled back, and the
  leader started 15 s late. The other two elected a log without the commit, and status had no problem.
- **Cause:** the rejoin check omitted a silent voter once the witness records agreed with the disks. A record is up to a second old, or as old
  as a store outage, so agreement proves nothing about the newest commits.
- **Fix:** a replica omits a silent voter only if its own disk is proven complete (`internal/replication/diskproof.go`), or that voter is lost.
  The rule is local, so it protects an upgraded node whatever its peers run.
- **Cost:** after a power loss beside a dead or emptied node, the common partitions wait for that node or for `qcommit recover ADDRESS --force`.
  So does an upgrade after a crash, which leaves no proof. The commit path has one `pwrite` to a tmpfs for each completed sync.
  A start without a proof needs up to two more rounds of queries.
- **Tests:** `TestLateVoterKeepsCommitThatAnotherDiskHasLost`, `TestRestartBesideDeadNodeNeedsNoOperator` and
  `TestPowerLossBesideDeadNodeWaitsUntilItIsDeclaredLost` in the simulation; "rollback is unwitnessed" in `test/rejoinmodel`. The random
  faults used to hide the witness record during WAL damage and unwitnessed rollbacks, which excluded this bug. They no longer do.

## What was tried

| Idea | Result |
| --- | --- |
| Take the absence of a discarded WAL tail as a proof | Rejected: a snapshot has no such tail. |
| Take the memory of a leader that never restarted as a proof | Rejected: while it was cut off, the other two may have elected another leader and committed. |
| One report from each voter | The model found a loss in 13 steps. B acknowledges an entry and is rolled back, C reports and then syncs the entry, and A loses its unsynced copy before it reports. A first report therefore outdates the others, and queries have a round number. |
| Retire a node whose disk is behind its position file | Not built: two old disks would then need `recover`, whereas the third disk repairs them if they wait. |

## What remains

A proof can be false for a copy from an earlier boot; see [old disks](bug-old-disks-lose-commits.md).
