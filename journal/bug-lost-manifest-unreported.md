# Readers did not report a lost manifest

- **Found by:** the audit of the documented limits.
- **Symptom:** a stopped cluster's newest manifest was lost between two polls of the feed, or together with its index file. Readers
  missed a commit and a delete without an error.
- **Cause:** the feed checked once per command, and only the index file showed the loss.
- **Fix:** the feed checks every minute. All readers also compare the manifest with its [copy](bug-corrupt-only-manifest-empties-partition.md).
- **Rejected:** reporting unreferenced data objects. Every interrupted or slow flush leaves those.
- **Cost:** about ten LISTs and one GET per partition and check. A copy of a running cluster's bucket is reported as outdated if it has read
  `latest/` after its listing of `manifests/`, and a flush came between.
- **Limit:** if the copy is lost too, the bucket is that of an earlier time.
- **Tests:** `TestFollowingFeedReportsManifestThatIsLostLater`, `TestReadersReportManifestThatIsLostWithItsObjects`.
