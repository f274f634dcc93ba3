# `extract --store` skipped a range whose manifest a voter had published

- **Found by:** the tester of the core, on real nodes.
- **Symptom:** without the leader's directory, `extract --store` skipped the range and exited with 1, although the bucket had the flush.
  With that directory, it repeated commits and a delete that the bucket had.
- **Cause:** only a `Published` entry counted as a publication, and a voter without a leader writes none.
- **Fix:** a snapshot also counts as published if the current manifests of its whole range include its last write. The manifest's key
  alone does not count, because a restore can precede its PUT.
- **Test:** `TestRetriedPublicationCompletesExtraction`.
- **Cost:** one read of the range's manifests per such snapshot.
