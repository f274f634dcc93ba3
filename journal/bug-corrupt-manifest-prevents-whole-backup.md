# One corrupt manifest prevented the backup of every partition

- **Found by:** the tester of backups.
- **Symptom:** No backup was stored, and the error advised a repetition.
- **Cause:** Loading the manifests failed for all hashes.
- **Fix:** The partition gets its newest readable manifest in the source or the previous backup, and is reported as outdated.
- **Cost:** Each backup reads the manifests once more. If neither has a manifest, the backup still fails, because an empty one would restore
  as an intact partition.
- **Test:** `TestCorruptManifestIsReplacedByAnOlderState`.
