# A restored cluster expired a session by a TTL that a client had removed

- **Found by:** the tester of the documented caveats. The simulation had found it, and exempted it.
- **Symptom:** a session with a flushed TTL of 20 s lost all messages before the operator could import the commit that had removed the TTL.
- **Cause:** a restore suspended each expiry for only its own lifetime.
- **Fix:** a head that precedes the restore does not expire by its TTL for a day of running time. The clock sample that the restore already wrote measures it, so no format changes. The queue sorts such heads by the end of that day, and they delay no other session of their run.
- **Cost:** those sessions are deleted up to a day later. A delete or a commit still takes effect at once.
- **Rejected:** a suspension until an operator's command, which would end no TTL after a restore whose old disks are gone; and suspending new sessions too.
- **Limit:** an import more than a day later finds the session deleted, and `extract` reports it.
- **Tests:** `TestRestoredClusterKeepsSessionWhoseTTLWasRemovedByAnUnflushedCommit`, `TestRestoredSessionsExpireAfterTheSuspensionAndDelayNoOther`, and the simulation's random restores without the exemption.
