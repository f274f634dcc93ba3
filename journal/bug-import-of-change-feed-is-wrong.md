# import took the change feed for an export

- **Found by:** the tester of backups.
- **Symptom:** Sessions lacked messages or had trimmed ones, with exit status 0.
- **Cause:** Feed records have all fields of an export, and the others were ignored.
- **Fix:** A line with `is_last` or `trim_before` ends its file with an error, also with `--skip-damaged`. An import removes nothing, so it
  cannot apply a feed.
- **Cost:** None.
- **Test:** `TestChangeFeedIsRefused`.
