# A damaged index page stopped a partition for a whole store outage

- **Found by:** the tester of disks and store outages.
- **Symptom:** Requests that needed the page got `unavailable` beside two intact replicas.
- **Cause:** Only a new replica's first downloads could use other replicas. A repair needed the store, and was repeated only by another
  failed read.
- **Fix:** A repair uses other replicas while the store fails, and is retried until it succeeds.
- **Cost:** None.
- **Test:** `TestDamagedIndexFileIsRepairedDuringOutage`.
