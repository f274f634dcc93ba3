# An upgrade beside a dead node stops the cluster

The wait is open. The operator can now end it.

- **Found by:** the tester of the replication fixes.
- **Symptom:** with one node of release 0.3.0 down, the upgrade of another stops all commits, after a graceful stop or a kill. `recover` failed
  until the remaining node was upgraded too.
- **Cause:** that release writes neither a position file nor a shutdown record, so the upgraded node has no disk proof.
- **Failed attempt:** a witness record of 0.3.0 counted as a shutdown record if it named exactly the last position of the disk.
  That [lost an acknowledged commit](bug-upgrade-proves-damaged-disk.md), and was undone.
- **Why it stays open:** the periodic record of 0.3.0 has the same content as that of a clean shutdown. After a rollback to a snapshot of an
  idle node, the disk ends at the record in the bucket, as it does after a shutdown. Two narrower rules fail too:
  - Refusing a WAL with a torn last batch detects the wrong bit, but not the snapshot.
  - Requiring a running voter that has witnessed that boot fails if the voter was disconnected before the last commit.
- **Why `recover` failed:** a node of 0.3.0 answers every request in the store without naming itself, so the survivor's answer refused the command.
  Through a node of 0.3.0, the command timed out, because that does not tell the waiting node of the loss.
- **Fix of `recover`:** if a survivor has an older release, such an answer refuses only the forcing of a group. Named nodes that are no quorum
  are revoked. Status adds `--endpoints` with the waiting node to the command. The script requires that it restores commits.
- **Tests:** `TestRecoverEndsWaitOfUpgradedNodeBesideOldRelease` and `TestRecoverRefusesOldReleaseThatMayBeNamed`.
- **Cost:** in that case, `recover` can revoke a named node that still runs behind a network partition, as release 0.3.0 does.
