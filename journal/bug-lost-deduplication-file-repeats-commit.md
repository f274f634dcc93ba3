# A retry was stored twice after a restore without a deduplication file

- **Found by:** the audit of the documented limits.
- **Symptom:** after `--allow-missing-data`, a retry with the caller's own `commit_id` was applied again within the window.
- **Cause:** the repair raised the watermark, which covers only IDs with a time.
- **Fix:** the manifest records the loss. An unknown ID of a caller gets `outcome_unknown` if its session predates the restore and may have a lost record within the window.
- **Cost:** those sessions also refuse new IDs of callers, for at most one window after the restore.
- **Test:** `e2e`: `TestCommitsAfterRestoreWithLostIndexFileNeitherExposeNorLoseData`.
