# One wrong bit in the session set made the feed omit deletes

- **Found by:** the tester of earlier leads.
- **Symptom:** 1 of 65 deletes was delivered, with exit status 0.
- **Cause:** bbolt has no checksums of its data.
- **Fix:** Each transaction maintains a checksum per hash prefix, which is verified before deletes are derived from that prefix.
- **Cost:** A poll that derives deletes reads those IDs twice. A file of an older release is trusted when it is first opened.
- **Test:** `TestFeedReportsSessionSetThatLacksAnID`.
