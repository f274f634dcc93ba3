# An append discarded the metadata that a restore had hidden

- **Found by:** the audit of the documented limits.
- **Symptom:** a client appended to an uncertain session before the operator accepted it. Its metadata was gone.
- **Cause:** only the head's version marks the metadata as hidden, so the append had to expose or clear it.
- **Fix:** such an append gets `data_loss`, unless it sets the metadata. A flag in the head would need new versions of the index and log formats.
- **Cost:** the writers of those sessions wait for the operator, as their readers do.
- **Test:** `e2e`: `TestCommitsAfterRestoreWithLostIndexFileNeitherExposeNorLoseData`.
