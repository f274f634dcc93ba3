# After `recover`, a healthy cluster lost new commits

- **Found by** the tester who reviewed the code.
- **Symptom:** the survivor had installed a snapshot but none of the later entries. After `recover`, new sessions vanished, deleted
  ones returned, and versions of lost commits were issued again.
- **Cause:** a snapshot's manifest has a log index above the snapshot's own. The forced log reused the indexes between them, where every
  edit counts as already applied. The first flush was skipped, and the second released both memtables.
- **Fix:** the forced entries lie above the manifest and above every surviving log and membership. They start the new history
  themselves, and are stored before the forced membership. A flush edit names the flushed index that it continues, and is rejected otherwise.
- **Cost:** the survivor appends one empty entry per skipped index. Log entry version 5.
- **Tests:** `TestRecoverAfterSnapshotKeepsNewCommits`, `TestFlushAfterSkippedFlushIsRejected`. `TestRandomFaultsAtRecoverySteps` finds
  the bug without a script. In the unfixed code, 4 of its 20 seeds forced a bare snapshot, and then kept a rewrite version or never finished a flush.
