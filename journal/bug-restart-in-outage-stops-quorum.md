# A restart in a store outage stops a running quorum

Fixed for learners, and open for voters.

- **Found by:** the tester of the documented limits.
- **Symptom:** in a store outage, a restart beside a dead node stops their partitions until the store or that node returns.
  A replacement that restarted was not rebuilt.
- **Cause:** the rejoin check omits a silent voter only after it has read the witness record.
- **Fix for learners:** a proven disk replaces a learner's own record, if a majority of the voters have verified theirs. The learner first
  gives the store 3 s to reveal a revocation. `TestReplacementThatRestartsIsRebuiltDuringOutage` in the simulation shows it.
- **Failed attempt:** the same for a voter whose partner had already passed its check. It lost acknowledged commits with a
  [revoked node](bug-restarted-revoked-node-forms-quorum.md) and with a [stale directory](bug-stale-directory-forms-second-quorum.md), and
  passed `test/rejoinmodel` only with a weaker false-proof fault. Both the rule and the change of the model were undone.
- **Why it stays open:** a position file shows that the disk has lost nothing, but not that the node is still a member or that no copy has
  succeeded it. The two reachable nodes have the same state in all three cases. Only the store or the third node can tell them apart.
