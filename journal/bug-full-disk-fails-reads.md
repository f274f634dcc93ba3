# One full disk made a third of the sessions unreadable

- **Found by:** the tester of disks and store outages.
- **Symptom:** Reads and `stat` got `unavailable` from a leader whose disk had refused an index file, although the store worked.
- **Cause:** Reads shared the page loader of commits, and with it the rule that no commit waits for the store.
- **Fix:** The caller states whether the loader may use the bucket.
- **Cost:** None.
- **Test:** `TestReadsUseTheBucketWhileAllDisksRefuseIndexFiles`.
