# A node exited at an open file limit of 1,024

- **Found by:** the tester of the fixes for disks and resource bounds.
- **Symptom:** Index files, store connections and 600 idle clients together reached the limit. The creation of a WAL segment then failed.
- **Cause:** Only the share of the clients depends on the limit, and `EMFILE` counted as a failure of the disk.
- **Fix:** Every open in the data directory waits for a free descriptor, for up to 2 minutes.
- **Cost:** With so low a limit, the bounds can still add up to more. Flushes and new connections are then delayed.
- **Test:** `TestOperationsWaitForAFreeDescriptor`.
