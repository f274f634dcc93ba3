# `extract` listed flushed removals

- **Found by** the tester of open leads.
- **Symptom:** the logs of old disk snapshots had a truncation that was flushed later. Repeating it, as the runbook says, removed 20 newer messages.
- **Cause:** `extract` took everything after a log's checkpoint as unflushed, and never read the bucket.
- **Fix:** with `--store` it skips and reports each session whose changes would undo a later state in the bucket. Without it, it lists
  no removal from a log that a node has set aside, and exits with status 1.
- **Rejected:** requiring `--store` for all logs. Those of a stopped cluster must be readable while the store is down. A snapshot that is
  passed under another name without `--store` is therefore not checked.
- **Test:** `e2e`: `TestExtractListsNoRemovalThatUndoesFlushedCommits`.
