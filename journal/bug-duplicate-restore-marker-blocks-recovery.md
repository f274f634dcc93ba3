# A late PUT of restore.json blocked every later restore

- **Found by:** the tester of the operator's tools.
- **Symptom:** `recover --from-bucket` ended a healthy restored cluster, and then `init --restore` refused its intact bucket.
- **Cause:** A failed PUT of `restore.json` took effect after the restore had finished, and that key alone counted as an
  unfinished restore.
- **Fix:** `init --restore` ignores the key in a store with a cluster marker or a claim. Both are written only after this check,
  and `backup restore` refuses a claimed target.
- **Cost:** None.
- **Test:** `TestRestoreIgnoresLateMarkerOfAFinishedCopy`. `TestRestoreRefusesUnfinishedCopyOfABackup` now uses a store without
  a marker or a claim, like a real target.
