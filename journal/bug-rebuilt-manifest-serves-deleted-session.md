# A rebuilt manifest served deleted sessions

- **Found by:** the tester of recovery.
- **Symptom:** the newest manifest and its flush's index file were corrupt. The restore continued from the older manifest, without the flush's deletes.
- **Cause:** unreadable and missing index files counted as files without changes.
- **Fix:** a rebuild needs an adopted flush after the newest manifest's predecessor, and every unreferenced index file intact. Otherwise the
  partition starts empty, and its objects are retained.
- **Cost:** a corrupt manifest that published only a merge or a collection is not rebuilt.
- **Remaining:** if the corrupt manifest published several flushes, the absence of the last one's index file is undetectable.
- **Test:** `TestRestoreRebuildsNoManifestWhoseFlushIsDamaged`.
