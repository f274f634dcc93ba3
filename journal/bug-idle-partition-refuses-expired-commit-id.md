# An idle partition refused a commit ID after the window

- **Found by:** the tester of the core.
- **Symptom:** a caller's own ID with other content got `commit_id_reused` five windows after its first use.
- **Cause:** an idle partition kept its expired deduplication sections until the next flush.
- **Fix:** it expires them if one has a caller's own ID.
- **Cost:** a few more manifests after the last write.
- **Test:** `simulation`: `TestIdlePartitionAcceptsReusedCommitIDAfterTheWindow`.
