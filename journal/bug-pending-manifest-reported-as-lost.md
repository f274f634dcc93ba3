# A leader reported a lost manifest that had never been published

- **Found by:** a tester of the core, as a lead.
- **Symptom:** "the published manifest is missing or corrupt" was logged with an intact bucket. `qcommit_republished_manifests_total` counted it.
- **Cause:** the successor of a blocked leader starts from a snapshot whose manifest [awaits its first PUT](bug-unpublished-snapshot-confirms-flush.md).
- **Fix:** a check that starts in that state still causes the publication, but neither the warning nor the count.
- **Cost:** none.
- **Test:** `TestUnpublishedSnapshotIsNotReportedAsLostManifest`, which also requires the warning after a real loss.
