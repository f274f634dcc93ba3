# `extract --store` returned cleared metadata

- **Found by:** the second tester of the bucket tools. The second tester of the operator's tools found the related defects by reading.
- **Symptom:** logs from before a flushed `--clear-metadata` were extracted with the metadata, and `import --continue-sessions` set it again.
- **Cause:** the comparison with a later head in the bucket covered only messages.
- **Fix:** if that head has other metadata, the session is printed without its own, and named, with exit status 1.
- **Rejected:** skipping the session, which would drop its unflushed messages.
- **Related fixes:** `--store` must have data of the same origin as the logs. Its calls are repeated during an outage, and the comparison
  continues with a newer manifest after a compaction.
- **Cost:** one GET and one LIST per directory.
- **Tests:** `TestExtractOmitsClearedMetadataAndRefusesUnrelatedStore`, `TestReadHeadsContinuesAfterCompaction`.
