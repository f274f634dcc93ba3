# A voter without a leader did not retry its publication

- **Found by:** the tester of the core, by reading. The simulation then showed it.
- **Symptom:** if the store lacked an object of a snapshot during one attempt, as in a temporary failover, the voter never published its manifest.
- **Cause:** `PublishPendingManifest` returned nil both after a publication and for a missing object.
- **Fix:** it returns `ErrIncompleteFlush`, and the voter retries. `recover` still skips such a manifest.
- **Test:** `TestRetriedPublicationCompletesExtraction`.
- **Cost:** while an object is missing and there is no leader, the voter checks the partition's objects and logs a warning every 5 s.
