# A late duplicate PUT listed a pruned backup again

- **Found by:** a tester of the fixes to import, backup and the change feed.
- **Symptom:** `backup list` named a backup without objects, or prunes stopped at its missing record.
- **Cause:** A deleted backup left no trace, so its record or catalog key counted when it returned.
- **Fix:** `prune` and `delete --backup` first write the permanent marker of an aborted backup.
- **Cost:** One PUT and one permanent key per deleted backup.
- **Test:** `TestDuplicatePutListsNoPrunedBackup`.
- **Not covered:** `delete --all` leaves an empty prefix, and so no marker. A PUT that arrives after it still lists that backup. Keeping the
  markers would fix it, but the prefix would then never be empty; that was not built.
