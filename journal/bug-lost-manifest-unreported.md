# A following feed did not report a lost manifest

- **Found by:** the audit of the documented limits.
- **Symptom:** a stopped cluster's newest manifest was lost between two polls. The feed missed a commit and a delete without an error.
- **Cause:** it checked once per command.
- **Fix:** it checks every minute.
- **Cost:** about ten LISTs per partition and minute. That poll also waits for the running flushes.
- **Not fixable:** if the flush's index file is lost too, the bucket has only an unreferenced data object. Every interrupted flush or merge leaves the same.
- **Test:** `TestFollowingFeedReportsManifestThatIsLostLater`.
