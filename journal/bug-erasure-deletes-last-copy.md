# An erasure deleted the last copy of other sessions

- **Found by:** the audit of the documented limits.
- **Symptom:** the store lost the object that an erasure wrote. The leader logged that, and deleted the original at half of the erase
  deadline. Unrelated sessions then got `data_loss`.
- **Cause:** the collector skipped its confirmation for a late erasure, and nothing repeated the copy.
- **Fix:** a partition deletes nothing while an unconfirmed replacement with a live message is damaged. A merge records its input and
  output tables in `Replacements`, from which `tree.RebuildObjects` stores the same bytes under the same key. The rule covers the whole
  delete list, because a later batch can hold an input too, such as an index file that outlived its run for a deduplication section.
- **Rejected:** repeating the merge. Later merges and splits may already use its output.
- **Cost:** about 80 bytes per input run in the manifest until the collection. If the input is damaged too, or release 0.3 made the
  merge, the partition's erasures are overdue until the object is restored or its sessions are deleted.
- **Tests:** `TestInputsOfLostReplacementAreKeptUntilItIsRebuilt`, `TestRebuiltReplacementsHaveTheirOriginalBytes`,
  `TestErasureIsOverdueUntilSessionsOfUnrecoverableReplacementAreDeleted`.
