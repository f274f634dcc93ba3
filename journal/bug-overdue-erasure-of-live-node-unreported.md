# A restart reset the age of a node's erasure

- **Found by:** the tester of known issues.
- **Symptom:** "No problems" while a restarted node's WAL had a deleted message after the deadline.
- **Cause:** The node stored only that an erasure was pending.
- **Fix:** It stores the removal's time.
- **Cost:** One small log write when the oldest removal changes. A node that stopped with a pending erasure and returns after
  its deadline is overdue for another quarter of the deadline.
- **Test:** `TestErasureKeepsItsAgeAcrossRestart`.
