# A restart in a store outage stops a running quorum

- **Found by:** the tester of the documented limits.
- **Symptom:** in a store outage, a restart beside a dead node stopped their partitions, and a replacement that restarted was not rebuilt.
- **Cause:** the rejoin check omitted a silent voter only with witness records, although the position file is more exact.
- **Fix:** a disk that is proven complete verifies its own replica, and any other that has already passed its check. A learner with such
  a disk needs no verified majority. Both first give the store 3 s to reveal a revocation.
- **Tests:** `TestRestartsBesideDeadNodeNeedNoStore` and `TestReplacementThatRestartsIsRebuiltDuringOutage` in the simulation, and "rollback is
  unwitnessed" in `test/rejoinmodel`. That model's false proof now verifies no voter before the bucket answers, like a shutdown record.
- **Cost:** during an outage, only a peer can reveal a [false position file](bug-old-disks-lose-commits.md#what-remains).
- **Waits that remain by design:** if all nodes stop in an outage and only two return with their disks, they wait for the store. Both may
  have been revoked by a `recover` of the third, and no running process can rule that out.
