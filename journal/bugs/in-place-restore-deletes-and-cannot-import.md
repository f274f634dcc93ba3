# An in-place restore deleted sessions that a policy did not let it import

- **Found by:** an independent test of tenants.
- **Symptom:** Under `read_only` or a quota, `restore-sessions --in-place` deleted 20 sessions and failed at its first refused commit. It reported "-20 sessions created, 20 replaced", also under a hold.
- **Cause:** Those policies permit deletes. The importer took a refusal by the rate as final, and counted refused deletes.
- **Fix:** The importer waits for the rate. Each delete follows a check of the session's policies. A probing commit was rejected, because it would change a held session.
- **Cost:** One `get_policy` for each replaced session. A token without the admin role cannot check, and an import can still reach `max_bytes` midway.
- **Test:** `TestRestoreInPlaceDeletesOnlyWhatPoliciesLetItImport`
