# An upgrade beside a dead node stops the cluster

Open.

- **Found by:** the tester of the replication fixes.
- **Symptom:** with one node of release 0.3.0 down, a graceful upgrade of another stops all commits. `recover` is refused until the
  remaining node is upgraded too.
- **Cause:** that release writes neither a position file nor a shutdown record, so the upgraded node has no disk proof.
- **Failed attempt:** a witness record of 0.3.0 counted as a shutdown record if it named exactly the last position of the disk.
  That [lost an acknowledged commit](bug-upgrade-proves-damaged-disk.md), and was undone.
- **Why it stays open:** the periodic record of 0.3.0 has the same content as that of a clean shutdown. After a rollback to a snapshot of an
  idle node, the disk ends at the record in the bucket, as it does after a shutdown. Two narrower rules fail too:
  - Refusing a WAL with a torn last batch detects the wrong bit, but not the snapshot.
  - Requiring a running voter that has witnessed that boot fails if the voter was disconnected before the last commit.
