# A stopping leader blamed the store

- **Found by:** the tester of disks and store outages.
- **Symptom:** Reads in progress got `store_unavailable: cache is closed`, which is not retried.
- **Cause:** Every unclassified error of a read became `store_unavailable`.
- **Fix:** A node that is stopping, or whose WAL has failed, answers `unavailable`.
- **Cost:** None.
- **Test:** `TestStoppingLeaderDoesNotBlameTheStore`.
