# A copy of the only voter served alone

- **Found by:** the tester of memberships.
- **Symptom:** The survivor of a `recover` was copied before the rebuild, and later started from that copy. It answered stale
  reads, and made the two intact replicas delete their logs.
- **Cause:** With one voter, the rejoin check has nobody to ask, and nothing in the bucket had to precede the promotion of the
  second.
- **Fix:** A sole voter syncs the ID of the learner that it will promote, and writes a tombstone of its previous state. After a
  start it needs the absence of its own tombstone, and the reports of the announced learners.
- **Cost:** After a `recover`, commits resume only once the store has taken one PUT per group, so an outage that starts before the
  rebuild delays them. A restarted sole voter needs the store, also after `recover --without-store`.
- **Rejected:** Writing the position record first: a late PUT can undo it, and a copy can follow it. Promoting without the store:
  an intact sole voter and its copy then see the same, so each restart of one would need an operator.
- **Tests:** `TestOldDiskOfSoleVoterServesNothing`.
