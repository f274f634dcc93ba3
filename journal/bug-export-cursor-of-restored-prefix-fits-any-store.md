# Any store accepted the cursor of an export of a restored prefix

- **Found by:** the tester of the operator's tools.
- **Symptom:** an export of the target of `backup restore` was resumed on the live store, and joined two states with exit status 0.
- **Cause:** that prefix has no cluster marker, so its cursor had no source, like one of release 0.3.0.
- **Fix:** the source of such a store is a hash of its origin and its manifests' keys, which nothing changes before `init --restore`.
- **Rejected:** the origin alone, which all backups of a cluster share.
- **Cost:** one LIST for such a store.
- **Test:** `TestExportOfStoreWithoutClusterResumesOnlyInItsState`.
