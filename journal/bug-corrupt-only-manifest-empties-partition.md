# An idle partition's corrupt manifest emptied it in a restore

- **Found by:** the tester of recovery.
- **Symptom:** after one wrong bit and `init --restore --allow-missing-data`, all sessions of the partition were gone.
- **Cause:** the collector leaves an idle partition one manifest, and nothing else locates the tables in its merged index files.
- **Fix:** each publication also stores the manifest as `latest/FIRSTHASH-manifest`. A restore uses that copy if no listed manifest is newer,
  and if it accounts for all index files. The scrub stores a missing, corrupt or outdated copy again, which also covers data of earlier releases.
- **Rejected:** correcting one bit by the checksum, which helps against no other damage. Keeping the previous manifest, whose objects are collected.
- **Cost:** one PUT per publication and one GET per pass of the scrub. No commit waits for either.
- **Tests:** `TestRestoreUsesOnlyCurrentCopyOfDamagedManifest`, `TestScrubStoresDamagedManifestCopyAgain`.
