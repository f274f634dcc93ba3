# Expired deduplication records kept the index full

- **Found by:** the tester of partial failures, and the tester of earlier leads.
- **Symptom:** After a burst, new sessions got `buffer_full` indefinitely. Deleting sessions did not help for hours.
- **Cause:** Sections expired only after another flush, which the refusals prevented. An expired section also stayed in its run's file until
  a merge, and tombstones waited for the erasure.
- **Fix:** While a voter's index is full, sections expire without a flush, runs are rewritten without their expired sections, and removals
  are erased after 25 s.
- **Cost:** More merges while an index is full.
- **Test:** `TestFullIndexFreesExpiredSections`, `TestFullIndexFreesDeletedSessions`.
