# Elections exhaust the reserve of a full disk

- **Found by:** the developer of the fixes for full disks, with seed 23 of `TestBlockedFlushSurvivesCrash`.
- **Symptom:** A node with a full disk stops syncing. While another node is down, their partitions elect no leader and do not drain.
- **Cause:** Each synced vote takes a block of the WAL's reserve, and in a store outage nothing releases a segment. About 128 blocks lie between the
  limit for entries and that for all records; in that scenario, 8.
- **Status:** Open. The node continues once its disk has free space. Nothing is lost.
- **Failed attempts:** Parts of a backlog no longer use the reserve, and records that precede the release of a segment may use more of it. Both
  remain, but neither bounds the number of elections. A fix needs votes that are overwritten in place, which is a new format.
