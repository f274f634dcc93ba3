# A recovery timed out after a change of the store's endpoint

- **Found by:** the tester of recovery.
- **Symptom:** the only survivor started with another `--store` endpoint, and `recover --force` never finished.
- **Cause:** the suspended flushes waited for a comparison with a peer's store. Only a publication could end that wait without a peer.
- **Fix:** the suspension has the same timeout as a publication.
- **Test:** `TestRecoverFinishesAfterChangeOfStoreLocation`.
