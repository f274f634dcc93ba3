# A second graceful restart in a store outage lost the disk proof

- **Found by:** the tester of the rejoin fixes.
- **Symptom:** beside a dead node, a node shut down, its machine rebooted, and it started in a store outage. After one more graceful
  restart, their partitions waited for `recover` or the dead node, even when the store had returned. No commit was lost.
- **Cause:** the middle boot could not write its witness record, so it had no proof and announced no shutdown. If only the bucket had
  recorded the first shutdown, it did not even know of that.
- **Fix:** a node announces every clean shutdown to its peers, also if it has found the record of the previous one and lacks only its witness
  record. The boot that uses such a record still compares and writes its witness record first.
- **Why that is safe:** this was first rejected, because a peer that had missed later boots would prove a snapshot. Each later boot now
  [reaches the bucket or every voter](bug-peer-shutdown-record-proves-old-disk.md) before it acknowledges anything. A model of these rules
  has no false proof in 9.8 million states with four boots. Before that, it found [an older one](bug-interrupted-boot-hides-earlier-boot.md).
- **Rejected:** keeping the peer's confirmation in the position file. A directory that stayed behind after a move would have a proof without any peer.
- **Tests:** "two shutdowns in an outage" and "reboots before and in an outage" of `TestRestartBesideDeadNodeNeedsNoOperator`, and
  `TestDiskProofIsFalseOnlyWithoutOneOfItsRules`.
- **Cost:** after a clean restart, each peer's first report waits for one sync.
