# A late PUT after delete --all made backups refuse the prefix

- **Found by:** the tester of the operator's tools.
- **Symptom:** The next backup failed with "the target is not empty".
- **Cause:** Only late records, catalog keys and pending markers were accepted.
- **Fix:** Lease keys are accepted too, and so are tasks and objects beside an aborted marker. A backup verifies the objects and
  receipts that it finds.
- **Cost:** None.
- **Test:** `TestDuplicatePutInADeletedRepositoryBlocksNoBackup`.
