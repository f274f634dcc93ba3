# A membership of another history deleted replicas

- **Found by:** the tester of memberships.
- **Symptom:** `recover` continued from an outdated replica while the current one was down. When that returned, either it deleted
  the only copy of commits, or the three healthy nodes deleted all their replicas.
- **Cause:** Memberships were ordered by index, which a recovery reuses. Only a node that was named as lost kept its log. A
  message to a learner deleted the previous replica without any membership.
- **Fix:** Memberships are ordered by history first, and a replica is deleted in one function, only if the membership continues
  its log. See [last-copies.md](last-copies.md). That `recover` must refuse in this case is a separate fix.
- **Cost:** Terms and the keys of data objects are about 9 digits longer after a recovery. Replacing a stale replica takes one
  more round trip.
- **Tests:** `TestForcedMembershipDeletesNoReplicaOfLostNode`; `replication`: `TestMembershipsAreOrderedByHistoryAndThenByIndex`,
  `TestMembershipContinuesOnlyLogsThatItsHistoryContains`.
