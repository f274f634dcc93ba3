# `recover --from-bucket` discarded a survivor's unpublished snapshot

- **Found by** the tester of the core. A blocked leader sent its snapshot to a full voter, and both other nodes were lost before the manifest's PUT.
  After the recovery, an acknowledged commit was missing, a deleted session existed, and no log was kept.
- **Cause.** The snapshot had replaced the survivor's entries by the only reference to a flush that a restore does not adopt. Only a leader published it.
- **Fix.** Before a node confirms the suspension of writes, it publishes each such manifest that is newer than the bucket's and whose objects exist.
  A store error or a timeout ends the command before any log is set aside.
- **Test.** `TestRecoverFromBucketPublishesSurvivorsSnapshot`.
- **Cost.** The command [waits for the check and the PUT](bug-recover-times-out-on-pending-manifests.md).
- **Rejected.** Only keeping the log: it has no entries, and the new cluster collects the flush's objects.
