# An upgrade beside a dead node stops the cluster

- **Found by:** the tester of the replication fixes.
- **Symptom:** with one node of release 0.3.0 down, a graceful upgrade of another stopped all commits, and `recover` was refused.
- **Cause:** that release writes neither a position file nor a shutdown record, so the upgraded node had no disk proof.
- **Fix:** it does write its witness record at a clean shutdown. Such a record counts as a shutdown record if it names exactly the last
  position of the disk's previous boot. A new field marks the records of later releases, which never count.
- **Test:** `TestRestartBesideDeadNodeNeedsNoOperator`, "shutdown of release 0.3.0".
- **Cost:** a snapshot at exactly the position of a periodic record passes too, as it does in 0.3.0. An old node that is killed and then
  upgraded has no proof, and waits as after a power loss.
- **Rejected:** accepting any old record that agrees with the disk. One wrong bit could then lose a commit in the upgrade.
