# A lagging voter with a full disk blocked the drain

- **Found by:** the tester of the fixes for disks and resource bounds.
- **Symptom:** A voter with a smaller disk missed a backlog, because it was down in a store outage or because the store was slow. After the
  crash of another node, no partition flushed or served reads, although the store worked.
- **Cause:** A flush, and a new leader, need a committed entry. The voter could append that only after the backlog that it had no space for.
- **Status:** Open. The partition waits until the failed node returns or the disk has space. Nothing is lost.
- **Failed attempt:** b4a36fa sent the voter a partial snapshot: the leader's manifests at an applied index, without the unflushed commits. That
  ended the wait unless the leader's uncommitted entries exceeded the voter's reserve. It is reverted, because the voter
  [discarded synced commits](bug-partial-snapshot-discards-last-copy.md). A fix must keep those for `recover` and `extract` until they are published.

Not built: a flush without a log entry. A manifest is named by the index of its edit, so two leaders could publish different ones under one name.
