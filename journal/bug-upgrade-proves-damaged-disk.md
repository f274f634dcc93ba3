# An upgrade took a periodic witness record for a shutdown

- **Found by:** the tester of the rejoin fixes.
- **Symptom:** two nodes of release 0.3.0 acknowledged a commit and were killed. One had a wrong bit in that commit, or returned to a
  snapshot. It started with the new binary and formed a quorum with the third node, without the commit.
- **Cause:** an [attempt to shorten a wait](bug-upgrade-beside-dead-node-stops-cluster.md) accepted an old witness record at the disk's last
  position as a disk proof. The periodic record of an idle node is at that position once the next batch is lost.
- **Fix:** the rule is undone, because no sound form of it was found. No witness record is a proof.
- **Test:** `TestWitnessRecordAtEndOfDiskIsNoProof` in the simulation.
- **Cost:** in its first boot after 0.3.0, a node needs the reports of all voters.
