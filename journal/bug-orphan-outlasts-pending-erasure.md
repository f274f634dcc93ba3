# An orphan outlasted the pending erasure

- **Found by:** the simulation (seed 900704).
- **Symptom:** status had no pending erasure, while the data object of a failed flush still held a removed message.
- **Cause:** the period of the search for orphans was the whole collection stage, which left no time for the search and the deletes. A removal stays pending
  for one stage after it has left the manifest. After store faults had used up the earlier stages, the orphan lived longer.
- **Fix:** the period is the stage less the duration of a job.
- **Cost:** with the default deadline, each partition lists its keys every 3 hours instead of 6.
- **Test:** `compaction`: `TestOrphanIsDeletedWithinCollectionStage`. A change of the period alters a seed's whole schedule, so the seed was also run with
  the new period only after the failed flush: the object was then deleted 3 s before the check that had failed.
