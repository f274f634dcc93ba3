# A corrupt manifest emptied a restored partition

- **Found by:** the audit of the documented limits.
- **Symptom:** after `--allow-missing-data`, all sessions of the partition were gone, although older manifests and all objects were intact.
- **Cause:** an older manifest alone could bring deleted sessions back, so the restore used an empty one.
- **Fix:** it uses the newest readable manifest and [adopts](bug-restore-discards-uploaded-flush.md) the later flushes, provided that
  all of their index files are intact and that no other index file has a newer version.
- **Idle partitions** have only one manifest, and [use its copy](bug-corrupt-only-manifest-empties-partition.md).
- **Test:** `TestRestoreAdoptsFlushesWithoutReadableManifest`.
