# `verify` and `export` succeeded for an outdated backup

- **Found by:** the comparison of the docs with the code.
- **Symptom:** a backup from after the loss of a manifest lacked a commit and a delete. `verify --backup` printed a warning and "0 problems",
  and `export --backup` printed the deleted session. Both exited with 0, but with 1 for the source.
- **Cause:** only the backup's record shows the loss, and the commands only printed it.
- **Fix:** `verify` lists the record's `outdated_partitions` as problems, and `export` fails after its output.
- **Cost:** the record names no session, so the export also fails with a `--prefix` or `--shard` that is not affected.
- **Restores** also exited with 0, so a script could bring deleted sessions back unnoticed. `backup restore` now needs `--allow-missing-data`
  (`TestCorruptManifestIsReplacedByAnOlderState`), and `restore-sessions` fails after it has written the sessions.
- **Test:** `e2e`: `TestEveryReaderReportsTheLossOfTheNewestManifest`, which had required status 0.
