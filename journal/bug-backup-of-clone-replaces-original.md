# A clone's backup took over the original's target

- **Found by:** the tester of backups.
- **Symptom:** The clone became `latest`, the original's backups were refused, and a prune deleted them.
- **Cause:** A cluster was accepted if its bucket had the claim of the backed-up one, which a copy of the bucket has too.
- **Fix:** At first, a new cluster ID was accepted only at the recorded location of the source. That was
  [insufficient](bug-clone-with-same-url-replaces-backups.md), so it always needs `--confirm-source`.
- **Test:** `TestEveryNewClusterIDNeedsConfirmation`.
