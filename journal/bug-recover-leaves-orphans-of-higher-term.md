# After `recover`, deleted messages stayed in the bucket

- **Found by** the tester who reviewed the code.
- **Symptom:** an unpublished upload of the lost nodes outlived the erase deadline, and status reported no pending erasure.
- **Cause:** the collector deletes only orphans below its own term, and the survivor's term was lower than the lost leader's.
- **Fix:** the partition continues in [a new generation](bug-late-manifest-after-recover.md). Every unreferenced object of an earlier one is an orphan.
- **Test:** `TestLateManifestOfLostLeaderIsIgnoredAndCollected`.
