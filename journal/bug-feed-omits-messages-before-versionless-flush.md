# The change feed omitted the messages before a flush without a new version

- **Found by:** the tester of the core, in a recorded load.
- **Symptom:** during an upload, the next memtable received only a delete of a missing session with the caller's own `commit_id`. The feed
  never delivered the uploaded messages, and reported no error.
- **Cause:** such a run takes its last version from the manifest at the start of its upload, so it can be below its predecessor's. The feed
  took all earlier runs for received, and merges passed the low value on.
- **Fix:** the feed stops counting at the first run above its position, and a merge keeps the higher value. Stored runs are unchanged.
- **Remaining (by reading):** a run that an earlier release has merged keeps its low value. So does a merge in which a run with the last
  version 0 directly precedes such a run, which needs two such flushes among a partition's first concurrent uploads.
- **Test:** `TestRunWithoutVersionsDoesNotHideEarlierRuns`.
