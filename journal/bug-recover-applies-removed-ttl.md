# `recover` expired a session by a TTL that a dropped commit had removed

- **Found by:** the reviewer of the [same fix for restores](bug-restore-applies-removed-ttl.md).
- **Symptom:** a flushed session had a TTL of 15 s, and only the two lost nodes had the commit that removed it. Seconds after `recover`, the session was deleted with the messages that the survivor and the bucket had. Neither a client nor `extract` had time to repeat the commit.
- **Cause:** only a restore suspended expiry, although a recovery drops commits too.
- **Fix:** the Recovery entry suspends expiry as a restore does, so each new history that can lack acknowledged commits has the same rule.
- **Rejected:** suspending only TTLs, because a dropped commit can also have renewed a session's retention. Suspending only in forced groups, because a group that keeps a quorum can also have [lost commits](bug-recover-of-waiting-group-reuses-versions.md).
- **Cost:** in the affected partitions, a TTL ends up to a day late, until the session's next commit, and the retention up to one period late. That also holds if nothing was lost, which no survivor can know.
- **Limit:** a replica of release 0.5.0 applies the entry without the suspension.
- **Test:** `TestRecoveredPartitionKeepsSessionWhoseTTLWasRemovedByALostCommit`. The random simulation ends the suspension of a session with a commit, and omits that commit from the history if a restore has discarded the session's earlier writes.
