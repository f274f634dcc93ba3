# Revoked nodes served after `recover`

- **Found by:** the tester of recovery.
- **Symptom:** two paused nodes were declared lost, and resumed while store calls took 3 s. They acknowledged 50 commits and returned a deleted session.
- **Cause:** after a pause, a node waited only 2 s for its witness record.
- **Fix:** it reads until it succeeds. Meanwhile a replica processes Raft messages only after a new answer from all other voters, or from
  one whose own record is current. Survivors do not answer revoked nodes, and a paused node does not report its record as current.
- **Rejected:** waiting for the store alone. One pause in a store outage would then remove a voter.
- **Cost:** two paused voters beside a dead one wait for the end of a store outage. Each Raft message takes two more atomic loads.
- **Not fixable:** running nodes that reach neither the store nor the survivor see what they would see in a store outage beside one dead
  node, in which they must serve.
- **Tests:** `TestRevokedNodesDoNotServeWhileTheyCannotReadTheirRecords`, `TestPausedNodesResumeInStoreOutage`.
- **Also open:** a cluster that `init --restore --force` replaces while it reaches neither the store nor the new nodes (the script's `--variant restore`),
  and copies of all disks with the same addresses in another network (`--variant cloned-disks`). Both return a deleted session and acknowledge commits.
