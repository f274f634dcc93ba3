# A split lost commits when both followers skipped it

- **Found by:** the tester of membership changes.
- **Symptom:** One follower crashed and the other read its WAL slowly. After the leader crashed, the right half elected a
  leader without its committed entries, and 27 to 45 acknowledged commits were lost.
- **Cause:** A snapshot of the left half discarded a log that held the split entry and the right half's unflushed commits.
  Both followers then started the right half as empty voters, and formed a quorum.
- **Fix:** A checkpoint lists the positions of the group's splits. A follower whose log has such an entry commits and applies
  it before it accepts the snapshot, so the quorum that committed the split keeps the right half's log.
  In addition, no replica campaigns with, or votes for, a log that ends before its
  newest known membership. That rule alone would have left the commits on one disk.
- **Cost:** A follower whose fork waits for the disk also waits with its snapshot. Snapshots from a leader of release 0.3.0
  list no splits, so under such a leader only a fork that has started defers one.
- **Tests:** `TestSnapshotDoesNotDiscardLogOfUnappliedSplit`, `TestEmptyReplicasOfRightHalfElectNoLeader` and
  `TestStepFaults` in `test/simulation`.
- **Random search:** Without the fix, 1 of 700 seeds of `TestStepFaults` shows this loss. Three earlier fault mixes found it in
  none of 2,100 seeds: the followers must miss entries one after the other, and the leader must stay away for several seconds.
