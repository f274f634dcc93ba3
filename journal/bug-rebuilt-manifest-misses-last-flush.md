# A rebuilt manifest lacked its last flush, and served a deleted session

- **Found by:** the tester of the documented caveats.
- **Symptom:** one manifest had published two flushes. It was corrupt, and its copy and the second index file were lost. The restore served a session that the second flush had deleted, and warned of no loss.
- **Cause:** one adopted flush was taken as proof that the corrupt manifest was accounted for.
- **Fix:** the restore adds a run whose index file is missing, so the existing repair makes each session uncertain. It omits that only if the manifest's log index leaves no room for another flush.
- **Rejected:** the last version in the key of the manifest, which changes the bucket format and does not help existing buckets; and reading the intact part of a corrupt manifest, which no checksum covers.
- **Cost:** after a corrupt newest manifest without a usable copy, the sessions of a busy partition give `data_loss` until they are accepted.
- **Test:** `TestRebuiltManifestThatCanLackAFlushMakesItsSessionsUncertain`.
