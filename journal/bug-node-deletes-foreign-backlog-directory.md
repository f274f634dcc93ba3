# A first start deleted a user's `backlog` directory

- **Found by:** the tester who reviewed the source.
- **Symptom:** `qcommit node` in an existing project directory emptied its `backlog/`.
- **Cause:** The check of an unused data directory knew only `cache` and `index`.
- **Fix:** It covers every name that a node can delete: also `backlog`, `wal`, `reserve`, `retired-wal-*` and `flushed-wal-*`. Only a name
  with an ID proves that a node has used the directory.
- **Cost:** None.
- **Test:** `TestCheckDataDirectory`.
