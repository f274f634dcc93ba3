# `decommission --disk-destroyed` removes a replacement that is restarting

- **Found by:** the tester of the replication fixes.
- **Symptom:** repeating the command removed the replacement at the same address while that was stopped for a second.
- **Cause:** the refusal depended on a current report.
- **Fix:** for an active node at an address that another has had, the flag needs the node's ID.
- **Test:** `TestRepeatedDecommissionSparesStoppedReplacement`.
