# An interrupted import let a session expire by a TTL that a later commit had removed

- **Found by:** the reviewer of [conditional steps](conditional-extraction.md).
- **Symptom:** a session with a TTL of 8 s had unflushed appends, and then a commit that removed the TTL. The import was interrupted after its first line. 8 s later the session was gone with its flushed messages, and the repeated import only reported it.
- **Cause:** each step had the TTL of its time, and any commit ends the suspension of a restored session's TTL.
- **Fix:** a step whose TTL is shorter than that of the session's last step gets the last one, or none if that has none.
- **Rejected:** no TTL before the last step. A session that a client continues during the interruption would then never expire.
- **Cost:** an intermediate state can have a TTL that the session got only later.
- **Test:** `TestExtractedChangeIsAppliedToTheStateThatItFollowsOrIsReported` checks the TTL after each request.
