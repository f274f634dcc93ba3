# A restore did not mention quarantined objects

- **Found by:** the tester of open leads.
- **Symptom:** `init --restore` succeeded without a warning, although a data object was missing.
- **Cause:** its check ignores quarantined objects, so that known damage does not prevent a recovery.
- **Fix:** the restore warns of each partition with such objects. It loses nothing by them, so it needs no flag.
- **Test:** `TestRestoreWarnsOfQuarantinedObjects`.
