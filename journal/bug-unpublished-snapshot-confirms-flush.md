# `flush` and `stat` confirmed an unpublished manifest

- **Found by** the tester of full disks. A blocked leader crashed between its snapshot and the manifest's PUT. In the next store outage, its
  successor confirmed a flush of 600 commits that no export returned.
- **Cause.** A replica took the manifest of every snapshot as published, and a silent store confirms a published manifest.
- **Fix.** Only such a snapshot has an index at or above its manifest's log index, so the state survives restarts and further snapshots without
  a new field. Until a published entry names that manifest, a leader publishes it, `flush` waits, and `stat` reports `flushed: false`.
  The node's other partitions do not require it in the bucket either.
- **Test.** `TestUnpublishedSnapshotConfirmsNoFlush`, and the planted bug `confirm-unpublished-snapshot`.
- **Cost.** In that state, `stat` also reports `flushed: false` for the partition's older sessions.
