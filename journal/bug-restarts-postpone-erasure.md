# Frequent restarts postponed erasure and retention

- **Found by:** the reviewer of the journal.
- **Symptom:** a follower that restarted 24 times per erase deadline never erased its WAL. Nodes that restarted within a minute never scanned for expired sessions.
- **Cause:** each start dated the recovered garbage anew, and delayed the first retention scan again.
- **Fix:** after a restart, each stage of the WAL's erasure waits a quarter of the uptime, from 1/64 of its usual delay up to all of it. The delay of the first scan
  counts from the replica's [last manifest](bug-expired-sessions-outlive-retention.md). The compaction's timers need no change: they either use the removal's wall time or last minutes.
  The exception is the search for shared damage, which still needs an uptime of a sixteenth of the deadline.
- **Cost:** recovered entries that are still unflushed are copied after 84 s instead of 90 minutes, with the default deadline.
- **Rejected, without a trial:** erasing at once, which would copy all unflushed entries during the catch-up.
- **Test:** the case "frequent restarts" of `TestDiscardedEntriesAreErased`; `TestRestartsNeitherPostponeNorAdvanceRetention`.
