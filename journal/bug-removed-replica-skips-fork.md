# A removed replica was deleted before its fork

- **Found by:** `TestStepFaults`.
- **Symptom:** A follower's fork was blocked, and another voter lost its disk. The left half then moved away from that follower,
  and the right half never regained a quorum.
- **Cause:** The follower deleted its replica with the committed split entry unapplied. The right half still counted it as a voter.
- **Fix:** A removed replica applies its committed entries before it is deleted. Waiting only for a started fork did not cover a
  restart.
- **Cost:** A node that returns after its replicas have moved replays their logs before it deletes them.
- **Test:** `TestRemovedReplicaSplitsBeforeItsDeletion` in `test/simulation`.
