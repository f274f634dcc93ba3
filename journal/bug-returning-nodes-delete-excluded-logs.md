# Nodes that were declared lost deleted the only copies of commits

- **Found by:** the tester of recovery.
- **Symptom:** two such nodes returned with a commit that the survivor lacked, and deleted their logs.
- **Cause:** they deleted the replicas that the forced membership excluded, and retired their WALs like old disks.
- **Fix:** after a start or a pause, a node deletes no replica until its read of the witness record has ended. A revoked node with
  unflushed writes keeps its WAL as `diverged-wal-*`, which status reports.
- **Cost:** the operator deletes that directory, also if the cluster has all its commits.
- **Remaining:** if that read fails, a peer's report can still delete a replica before the node learns of its removal. That did not
  reproduce on three nodes, of which two restarted or resumed without the store after `recover` had finished.
- **Test:** `TestNodesDeclaredLostKeepTheirUnflushedCommits`.
