# A follower without store access stopped all commits once another node stopped

- **Found by:** the tester of the fixes for disks and resource bounds.
- **Symptom:** Every commit got `buffer_full`, although two replicas were connected and the leader's uploads succeeded.
- **Cause:** A follower releases its buffer once it has the published index files, which it fetched only from the bucket.
- **Fix:** A node whose store access is impaired fetches them from the other replicas.
- **Cost:** Those replicas read and send the files.
- **Test:** `TestFollowerWithoutStoreReleasesItsBuffer`.

`TestNodeWithoutStoreStaysNearItsBufferLimit` filled its buffer by this bug. It now also loses the requests to the other replicas.
