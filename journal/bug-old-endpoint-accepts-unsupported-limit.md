# The command set a limit that nodes of 0.2 ignore

- **Found by:** the reviewer of the recent fixes.
- **Symptom:** `settings set --buffer-limit 64MiB` succeeded against three nodes of 0.2, which then buffered 150 MB.
- **Cause:** Only current nodes check that every node supports a change.
- **Fix:** The command also refuses to change a limit while status shows a node of 0.2.
- **Cost:** None, because the command already read the status. It leaves a node without a reported version to the cluster's own
  check, so that a dead node does not prevent raising a limit.
- **Test:** `TestSettingsSetSendsNoLimitThatANodeIgnores`.
