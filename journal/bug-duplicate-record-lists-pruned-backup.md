# A late duplicate PUT listed a pruned backup again

- **Found by:** a tester of the fixes to import, backup and the change feed.
- **Symptom:** `backup list` named a backup without objects, or prunes stopped at its missing record.
- **Cause:** A deleted backup left no trace, so its record or catalog key counted when it returned.
- **Fix:** `prune`, `delete --backup` and `delete --all` first write the permanent marker of an aborted backup. A first backup accepts a
  prefix that has only such markers and the keys that they hide.
- **Cost:** One PUT and one permanent key per deleted backup. After `delete --all`, the prefix is not empty, so a restore and an older
  release's backup refuse it as their target.
- **Test:** `TestDuplicatePutListsNoPrunedBackup`, `TestDuplicatePutListsNoBackupOfADeletedRepository`.
