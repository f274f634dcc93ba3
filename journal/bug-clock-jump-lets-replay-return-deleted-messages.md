# A clock jump let a replay store deleted messages again

- **Found by:** the tester of the core.
- **Symptom:** after a merge with all clocks 40 days ahead, the replay of a deleted commit succeeded.
- **Cause:** a merge dropped request digests by wall time alone.
- **Fix:** merges use the [clock samples](bug-clock-jumps-expire-live-sessions.md), as retention does.
- **Cost:** after a jump or downtime, digests stay for up to 30 more days.
- **Test:** `simulation`: `TestJumpOfAllClocksDoesNotEndReplayWindow`.
