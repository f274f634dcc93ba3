# A failover beside a full voter made unflushed sessions unreadable

- **Found by:** the tester of the fixes for full disks.
- **Symptom:** In a store outage, the partitions of a crashed leader served no reads if one of the other two disks was full.
- **Cause:** A new leader served only after it had committed an entry, for which the full voter needed the whole backlog.
- **Fix:** A [blocked leader](bug-lagging-full-voter-blocks-drain.md) confirms its term by heartbeats. Its log has every committed entry, so it
  serves each session that no unapplied entry of an earlier term changes.
- **Cost:** Reads resume after 2 s. A session with such an entry, and the lists of its partition, stay `unavailable` until the store or the node
  returns: the write may have been acknowledged, and may also never commit.
- **Tests:** `TestNewLeaderReadsAndDrainsBesideFullVoter`, `TestBlockedLeaderServesNoUndecidedSession`, `TestOnlyALaterHeartbeatConfirmsABlockedLeader`.
