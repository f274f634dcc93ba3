# A clone with the original's URL took over its backup target

- **Found by:** a tester of the fixes to import, backup and the change feed.
- **Symptom:** The clone became `latest`, and the original's backups were refused and pruned.
- **Cause:** Only the URL distinguished a restore in place from the restore of a copy.
- **First fix, removed:** A record had the source's URL, and the PUT times of the cluster's plan and newest manifest. A new cluster needed
  `--confirm-source` only if those revealed a copy. Requiring the flag always was rejected then, because it stops scheduled backups after
  each restore. That was wrong: a snapshot of the store's disks with the same URL has the keys, content and times of a restore in place.
- **Fix:** Every new cluster ID needs `--confirm-source` once. Without a readable record, the repository's marker has the expected ID.
- **Cost:** After `init --restore`, scheduled backups fail with status 1 until an operator confirms. A backup makes two listings fewer.
- **Test:** `TestEveryNewClusterIDNeedsConfirmation`.
