# A leader whose disk failed reads kept its partitions

- **Found by:** the tester of partial failures.
- **Symptom:** Reads got `store_unavailable` for as long as the disk returned `EIO`.
- **Cause:** A failed index read only started another download to the same disk.
- **Fix:** A read takes the page from the bucket. A repaired file counts only if it can be read back, and until then the node is impaired.
  See [the handover rule](bug-leader-without-store-keeps-leadership.md).
- **Cost:** None.
- **Test:** `TestLeaderThatCannotReadIndexFilesHandsOver`, `TestDamagedLocalFileIsBypassedAndFetchedAgain`.
