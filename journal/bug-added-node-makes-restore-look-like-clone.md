# Backups refused a restore in place after a change of membership

- **Found by:** the second tester of the bucket tools.
- **Symptom:** after a backup, an added node and a restore in the same store, `backup` failed with "may be a copy of that store".
- **Cause:** the [check for clones](bug-clone-with-same-url-replaces-backups.md) identified a store by the PUT time of the claim, which the
  controller rewrites with the node addresses. No release had this bug.
- **Fix:** it first used the PUT time of the bootstrap plan, which is written once. The check has since been deleted, and every
  restore needs `--confirm-source`.
