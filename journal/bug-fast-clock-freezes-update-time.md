# One fast clock froze update_time in the future

- **Found by:** the tester of the core.
- **Symptom:** after a leader's clock had been a year ahead, later commits kept that time, and the sessions preceded newer ones in a list by recency.
- **Cause:** only a slow leader took its followers' time, and a commit's time was never below the session's previous one.
- **Fix:** a leader that is over a minute ahead of both followers dates commits by the later of their clocks. A commit ignores a previous time that is over 10 minutes ahead.
- **Cost:** a session's commit times can decrease after a jump. With one follower in contact, or two fast clocks, a session keeps the wrong time until its next commit.
- **Test:** `simulation`: `TestFastClocksLeaveNoUpdateTimeInTheFuture`.
