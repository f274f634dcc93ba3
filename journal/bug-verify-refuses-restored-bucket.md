# verify reported a problem in the target of a backup's restore

- **Found by:** the tester of open leads.
- **Symptom:** exit status 1 with "read cluster.json: object not found".
- **Cause:** `backup restore` deliberately writes no marker.
- **Fix:** `verify` needs none in a store that has an origin record and no cluster's plan. An unfinished restore still lacks manifests.
- **Test:** `TestVerifyNeedsNoMarkerInARestoredBackup`.
