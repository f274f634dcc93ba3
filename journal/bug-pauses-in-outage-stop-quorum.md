# Two pauses beside a dead node stopped a partition for a whole store outage

- **Found by:** the tester of the rejoin check.
- **Symptom:** Each of the two running nodes was paused once for 5 s. No partition elected a leader until the store returned.
- **Cause:** A resumed replica needs the store, all members, or a voter with a current position record. The first node stayed
  without one, although its partner had vouched for it.
- **Fix:** A replica for which the others have vouched since its last pause can vouch too.
- **Cost:** One field in the report.
- **Tests:** `TestPausesBesideDeadNodeInStoreOutageCostOnlyTime`.
