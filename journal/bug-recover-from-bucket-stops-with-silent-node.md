# `recover --from-bucket` ended the cluster and refused to start the next

- **Found by** the tester of backups.
- **Symptom:** with a named node that was silent, all nodes left the cluster, and every restore was refused with "may be running".
- **Cause:** the restore did not know which nodes the operator had declared lost.
- **Fix:** the command passes their addresses, whose silence the restore accepts. `force` would also have fenced an unrelated running
  cluster. That the named nodes do not answer through the store is checked before any change. The advice after a failure has all arguments.
- **Test:** `e2e`: `TestRecoverFromBucketWithSilentLostNode`.
