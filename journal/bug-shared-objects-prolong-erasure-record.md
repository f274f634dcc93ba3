# Deletions of shared objects made a split's erasure record overdue

- **Found by:** the simulation, in `TestErasureOnTimeIsNotReportedOverdueDuringSplits`.
- **Symptom:** `erasure_overdue` for a partition 30 s after its last split, although every removal had met the deadline.
- **Cause:** An ancestor's key on the delete list made the partition a holder again, even for an object that holds nothing readable.
  Each one restarted the clean interval, so the record kept its old time.
- **Fix:** A clean partition stays clean while its search and its manifest name no ancestor.
- **Cost:** None.
- **Test:** `TestDeletionOfSharedObjectsDoesNotProlongErasure`.

The same scenario later showed the other case. Such a deletion started a new record for a partition without one, with the time of the oldest removal in any
partition. The rule now also covers a partition without a record: `TestDeletionOfSharedObjectsStartsNoErasureRecord`.
