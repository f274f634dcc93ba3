# A lagging voter with a full disk blocked the drain

- **Found by:** the tester of the fixes for disks and resource bounds.
- **Symptom:** A voter with a smaller disk missed a backlog, because it was down in a store outage or because the store was slow. After the
  crash of another node, no partition flushed or served reads, although the store worked.
- **Cause:** A flush, and a new leader, need a committed entry. The voter could append that only after the backlog that it had no space for.
- **Fix:** Such a leader is *blocked*. It uploads its whole log, appends the edits uncommitted, and sends the voter the resulting manifest as a
  snapshot of the log's end. That entry has the leader's term, so the installation commits it. The leader then publishes as usual.
- **Durability:** The voter discards its entries one manifest PUT before the publication. Their objects are stored by then, and two disks
  have the manifest. Any later leader publishes it, and so does `recover` on the voter alone.
- **Cost:** Pending writes get `outcome_unknown` after 2 s, and others `unavailable` until the publication. If the leader is replaced before the
  snapshot, its uploads can hold writes that never commit. Until their collection, readers of the bucket take them for an unfinished flush.
- **Not covered:** An uncommitted split, which is only proposed while no voter lags; a quorum that needs two full voters; a full voter of
  release 0.3.0. These [still wait](bug-full-voter-blocks-drain.md) for the failed node or for space.
- **Tests:** `TestBacklogDrainsBesideFullVoter`, `TestUnpublishedSnapshotSurvivesLossOfLeader`, `TestRecoverKeepsCommitsOfUnpublishedSnapshot`,
  `TestBlockedLogWithMembershipChangeDrains`, `TestBlockedFlushSurvivesCrash`.

| Other option | Result |
| --- | --- |
| A partial snapshot, without the unflushed commits | Reverted. The voter [discarded synced commits](bug-partial-snapshot-discards-last-copy.md). |
| Publishing without a committed entry | Not built. A manifest is named by the index of its edit, so two leaders could publish different ones under one name. |
| The voter acknowledges a position without the data | Not built. Committed entries would have one copy, so the loss of the leader would need an operator. |
| Space that is reserved for the uncommitted entries | Not built. 4 MiB are in flight per partition, and the committed backlog has no bound. |
