# Current disks retired after their snapshots had run

- **Found by:** the tester of memberships.
- **Symptom:** Snapshots were started by mistake and served nothing. The operator returned to the current disks, as status said.
  They retired as old, and their logs were deleted.
- **Cause:** The boot of a snapshot is a position that the current disk cannot contain. Peers and the bucket recorded it at once.
- **Fix:** Peers record a boot once one of its replicas has taken part in Raft, which a snapshot that they know to be old never
  does. A node writes its position record once a partition can serve. A current disk that retires nevertheless keeps its log if a
  later term has replaced a committed entry.
- **Cost:** The first position record of a boot is up to a second later. A checkpoint has the starts of 16 terms. The current
  disks still retire if a snapshot has served any partition, or if they meet a running node that has elected leaders with the
  snapshots.
- **Rejected:** A position record at each flush: one more PUT per node and second, and a crash can precede it. No elections behind
  the bucket: the controller would have to wait for the partitions, which a lagging node would then block.
- **Tests:** `TestCurrentDisksResumeAfterSnapshotsHaveStarted`, `TestCurrentDiskKeepsCommitThatSnapshotsHaveOverwritten`.
