# A restore accepted a missing object that was quarantined

- **Found by:** the tester of open leads.
- **Symptom:** `init --restore` succeeded without `--allow-missing-data`, although a data object was missing.
- **Cause:** it shared the check of a running leader, which ignores known damage.
- **Fix:** the restores count every missing object. They also warn of quarantined objects that exist.
- **First attempt:** only the warning. A copy of the bucket that lacked a partly readable object passed too.
- **Cost:** a cluster with such damage needs the flag for `recover --from-bucket`.
- **Tests:** `TestFindLostObjectsIncludesQuarantinedObjects`, `TestRestoreWarnsOfQuarantinedObjects`.
