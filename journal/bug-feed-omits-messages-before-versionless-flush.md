# The change feed omitted the messages before a flush without a new version

- **Found by:** the tester of the core, in a recorded load.
- **Symptom:** during an upload, the next memtable received only a delete of a missing session with the caller's own `commit_id`. The feed
  never delivered the uploaded messages, and reported no error.
- **Cause:** such a run takes its last version from the manifest at the start of its upload, so it can be below its predecessor's. The feed
  took all earlier runs for received, and merges passed the low value on.
- **First fix:** the feed stopped counting at the first run above its position, and a merge keeps the higher value. That left the runs
  which an earlier release had merged with the low value. A test reproduced the omission for them.
- **Fix:** the feed trusts no run's last version. A run counts as received only if a later run with versions starts at or before the
  position. Stored runs are unchanged.
- **Cost:** none without a gap between the intervals. With one, the feed searches one more run for each changed session.
- **Tests:** `TestRunWithoutVersionsDoesNotHideEarlierRuns`, `TestFeedDeliversMergedRunWithOutdatedLastVersion`.
