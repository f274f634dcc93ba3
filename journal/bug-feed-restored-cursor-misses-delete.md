# A feed missed deletes after the restore of its cursor files

- **Found by:** the tester of features.
- **Symptom:** The consumer kept an erased session, with exit status 0.
- **Cause:** The older session set lacked its ID, and the batch files that would have shown this were consumed.
- **Fix:** `.last-batch` in the output directory makes the feed refuse an older cursor. The advice now includes the destination.
- **Cost:** Two more syncs per batch. Standard output has no state with which to detect it.
- **Test:** `TestFeedRefusesCursorThatIsOlderThanItsDirectory`.
