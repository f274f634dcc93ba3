# A restore discarded a completely uploaded flush

- **Found by:** the audit of the documented limits.
- **Symptom:** all disks were lost between the PUTs of an index file and its manifest. A restore could only refuse, or lose the flush's commits and undo its deletes.
- **Cause:** only the log and the manifest described the flush's run.
- **Fix:** a flush's index file ends with its edit. A restore applies each such edit that continues the manifest's versions, is not
  fenced, and has all of its objects. `export`, `backup` and `verify` still report such a flush as unpublished.
- **Cost:** about 130 bytes per flush. A flush of release 0.3, or the first of a split's half, cannot be adopted.
- **Tests:** `TestRestoreAdoptsFlushesWithoutReadableManifest`, `TestRestoreAdoptsNoFlushAfterAnIncompleteOne`; `e2e`: `TestRestoreAdoptsAFlushWithoutManifest`.
- **Masked check:** adoption also saves a flush whose manifest arrives after the restore, so the simulation notices a missing read of the
  marker only in `publish-after-fence-without-adoption`. `TestManifestOfReplacedClusterDoesNotCountAsStored` catches `publish-after-fence`.
