# removed-replica-is-never-deleted

**Found by** the tester of the core. A node restarted while the store hung, and was decommissioned under load. It kept up to three removed
replicas with deleted messages, and `decommission` never ended. No release had the bug.

**Cause.** A node deletes no replica before it has read its witness record. A replica that applied its own removal meanwhile made that
membership its newest known one, and `ObserveMembership` retries a removal only for a newer one.

**Fix.** Each tick tries to delete a replica whose applied membership excludes it. That includes one loaded after a restart.

**Test.** `TestReplicaThatAppliesItsRemovalBeforeTheWitnessReadIsDeleted`.
