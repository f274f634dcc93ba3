# An interrupted boot hid an earlier one

- **Found by:** the model of the disk proof in `test/rejoinmodel`, in its first run. The simulation then showed it.
- **Symptom:** a node returned to a snapshot of a clean shutdown, reached the only voter that knew its later boot, and stopped before that
  voter's report. Its next boot formed a quorum with that voter, without an acknowledged commit.
- **Cause:** the voter replaced its record of the later boot at the first frame, and kept the old record only in memory, for one boot.
- **Fix:** a peer stores the earlier boots until a frame confirms its report. The node writes a revealed rollback to its position file first.
- **Tests:** `TestInterruptedBootHidesNoEarlierBoot` and `TestDiskProofIsFalseOnlyWithoutOneOfItsRules`.
- **Cost:** 3 bytes per frame, and a second WAL record per boot of a peer.
- **Limits:** a peer keeps the oldest and the three newest of these boots. With a full disk, it stores one only in place of a shutdown record.
