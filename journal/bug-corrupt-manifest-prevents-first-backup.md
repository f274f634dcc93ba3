# One corrupt manifest prevented the first backup

- **Found by:** a tester of the fixes to import, backup and the change feed.
- **Symptom:** No backup was stored, although 3 of 4 partitions were intact.
- **Cause:** A record needed a manifest for every hash, and an empty one would restore as an intact partition.
- **Fix:** The record omits and reports that range, so readers find a missing manifest. Its restore needs `--allow-missing-data`. `init
  --restore` had ignored that flag for a manifest in the target of a restore; `restore.json` already protects an unfinished one.
- **Cost:** None.
- **Test:** `TestFirstBackupOmitsOnlyThePartitionWithoutAManifest`, `TestRestoreAcceptsLostManifestInFinishedCopyOfABackup`.
