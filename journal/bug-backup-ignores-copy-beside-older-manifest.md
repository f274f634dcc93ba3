# A backup ignored the copy of a lost manifest if an older manifest remained

- **Found by:** a tester of the fixes for store failovers.
- **Symptom:** the backup lacked the partition's last flush and was marked as outdated, although `latest/` had a current copy.
- **Cause:** it used copies only for ranges without a readable manifest.
- **Fix:** `FindLostRanges` also returns a range whose current copy is newer than all its manifests.
- **Cost:** one GET per partition and backup.
- **Test:** `TestBackupPrefersTheCopyOfALostManifestToAnOlderManifest`.
