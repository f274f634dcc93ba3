# `extract` omitted the commits of an unpublished snapshot

- **Found by:** the testers of the core. On real nodes, 151 acknowledged commits and a delete were missing.
- **Symptom:** a full voter had installed a [blocked leader's snapshot](bug-lagging-full-voter-blocks-drain.md), and the leader failed before the
  manifest's PUT. A restore lacked that flush. `extract` printed none of its commits and exited with 0, even with the leader's directory.
- **Cause:** the voter's log has no entries before the snapshot, but is at least as new as any other, so `extract` chose it. Only a leader
  and `recover` published the manifest.
- **Fix:**
  - A replica without a leader publishes such a manifest itself, once its snapshot is synced, so a later restore has the flush.
  - `extract` reads the replaced entries from another log. If none has all of them, it skips the range, says why, and exits with 1.
- **Tests:** `TestVoterWithoutLeaderPublishesItsSnapshot`, `TestExtractionReadsEntriesOfUnpublishedSnapshot`,
  `TestRangeWithUnpublishedSnapshotNeedsReplacedEntries`.
- **Cost:** without the leader's directory, `extract` needs [`--store`](bug-extract-ignores-voter-publication.md) if the PUT succeeded and no log records that.
