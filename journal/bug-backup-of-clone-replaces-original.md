# A clone's backup took over the original's target

- **Found by:** the tester of backups.
- **Symptom:** The clone became `latest`, the original's backups were refused, and a prune deleted them.
- **Cause:** A cluster was accepted if its bucket had the claim of the backed-up one, which a copy of the bucket has too.
- **Fix:** Each record has the location of the source. A new cluster ID is accepted only there, or with `--confirm-source`.
- **Cost:** A restore in place needs that flag once if the endpoint has changed or the newest backup is from release 0.3.0 or earlier.
- **Test:** `TestCloneIsRefusedInTheTargetOfItsOriginal`.
