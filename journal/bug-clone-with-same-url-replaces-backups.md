# A clone with the original's URL took over its backup target

- **Found by:** a tester of the fixes to import, backup and the change feed.
- **Symptom:** The clone became `latest`, and the original's backups were refused and pruned.
- **Cause:** Only the URL distinguished a restore in place from the restore of a copy.
- **Fix:** A record also has the PUT times of the cluster's plan and newest manifest. A new cluster needs `--confirm-source` if that plan
  has another time, as in a copy, or if its own plan is older than that manifest.
- **Cost:** Two more listings per backup.
- **Test:** `TestCloneAtTheSameLocationIsRefused`.
- **Not covered:** A snapshot of the store's disks that has the same URL, and is restored after the state of the newest backup, has the
  keys, content and times of a restore in place. No reader can distinguish them. Requiring the flag from every new cluster was rejected,
  because it would stop scheduled backups after each restore. The original's next backup fails with status 1:
  `test/knownbugs/recovery/clone-on-store-snapshot-replaces-backups.py`, which is expected to fail.
