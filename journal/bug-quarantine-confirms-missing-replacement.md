# A quarantined replacement counted as found

- **Found by:** the tester of partial failures.
- **Symptom:** a half's copy of its parent's object was lost. Once the scrub had quarantined the copy, the parent's object was deleted.
- **Cause:** the search for the keys of ancestors used `FindMissingObjects`, which ignores quarantined objects.
- **Fix:** it shares `bucket.FindDamagedReplacements` with the collector, for which a quarantined object is damaged.
- **Cost:** one GET per unconfirmed object instead of a listing of the successor.
- **Test:** `TestParentObjectIsKeptWhileItsCopyIsQuarantined`.
