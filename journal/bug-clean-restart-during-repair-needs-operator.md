# A clean restart during a repair stopped the partition

- **Found by:** the tester of the rejoin check.
- **Symptom:** B restarted just before the learner that replaced the dead A was current. The partition had no leader until
  `recover`.
- **Cause:** B was live but in its rejoin check. The leader proposed a joint configuration that it could not commit, and the
  pending voter made the exclusion record useless.
- **Fix:** A replacement needs a recent heartbeat response from the current boot of each voter that stays. None may be stopping or
  stalled.
- **Cost:** A move waits for such a voter.
- **Tests:** `TestRestartDuringRepairNeedsNoOperator`.
