# A restore rejected the manifest's copy beside a later incomplete flush

- **Found by:** the tester of the core, by reading [an earlier fix](bug-restore-drops-published-blocked-flush.md). A unit test confirmed it.
- **Symptom:** The manifests of a blocked leader's flushes were lost, and a later flush lacked an object. A restore with
  `--discard-unpublished` also discarded the published flushes that the copy under `latest/` had.
- **Cause:** The copy was used only if it accounted for all changes in the bucket.
- **Fix:** It is used if it accounts for more than the older manifest. The remaining changes are reported as unpublished. A copy that
  refers to a missing object is still not used.
- **Cost:** None.
- **Test:** `TestRestoreUsesCopyBesideLaterUnpublishedFlush`.
