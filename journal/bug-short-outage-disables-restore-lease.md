# A short outage let a restore run without its lease

- **Found by:** a tester of the fixes to import, backup and the change feed.
- **Symptom:** A prune deleted the backup that the restore was copying.
- **Cause:** Any PUT that failed for 10 s was taken for read-only credentials. The note of a restore had the same timeout.
- **Fix:** Both writes are retried for `--outage-timeout`. A refusal by the store ends the restore at once, unless it has `--without-lease`.
- **Cost:** Restores with read-only credentials need that flag.
- **Test:** `TestRestoreStoresItsLeaseAndNoteAfterAnOutage`, `TestReadOnlyRestoreMustOmitItsLeaseExplicitly`.
