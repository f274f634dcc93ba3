# A short failover during a merge stopped all flushes

- **Found by:** a tester of the fixes for store failovers.
- **Symptom:** an older copy received a merge's data object and a manifest. Status then reported `bucket_behind_log` for the current bucket.
  Separately, a flush repeated its upload every few seconds while only LIST failed.
- **Cause:** only flushes listed their objects before their edit, so the log had a merge without its output. An error of that listing
  failed the whole upload.
- **Fix:** flushes, merges and relocations share `verifyEdit`, which lists the written keys, and repeats until the store answers.
- **Cost:** one LIST per merge or relocation.
- **Tests:** `TestMergeIsNotPublishedWithoutItsDataObject`, `TestMergeIsNotPublishedWithoutItsIndexFile`, `TestFailingListDoesNotRepeatUploads`.
