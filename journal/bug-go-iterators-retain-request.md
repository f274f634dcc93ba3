# Go iterators read the session of a later request

- **Found by:** the tester of the SDKs.
- **Symptom:** iterators created from one reused request all read its last session.
- **Cause:** the request was copied at the first iteration.
- **Fix:** it is copied before the method returns.
- **Cost:** one more copy per iterator.
- **Test:** `TestIteratorsCopyTheirRequest`.
