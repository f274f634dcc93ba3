# Two clusters acknowledged commits for one bucket

- **Found by** the tester of known issues.
- **Symptom:** `init --restore --force` used another endpoint of the bucket while the old cluster's endpoint was down. Both clusters served.
- **Cause:** `--force` meant both "fence the old cluster" and "this store is a copy of its store". Nothing can tell these apart while the
  old nodes cannot read their store.
- **Fix:** such nodes refuse the restore, also with `--force`, until they are stopped or `--store-is-copy` is given.
- **Cost:** that restore of a copy needs the new flag. An old cluster that reaches neither the store nor the new nodes still cannot be fenced.
- **Test:** `TestRestoreOfCopyStopsNoNodeOfOriginal`.
