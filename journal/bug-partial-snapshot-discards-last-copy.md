# A partial snapshot discarded commits that the only survivor had synced

- **Found by:** the tester of the fixes for full disks. No release had it.
- **Symptom:** A backlog outgrew one disk, and the other two nodes were lost 20 s apart. `recover` refused the survivor, and `extract` found
  20 to 25 of the 60 commits that it had synced.
- **Cause:** After an attempted fix of the drain, a full voter that the quorum needed replaced its log with a snapshot without the unflushed commits. A recent answer
  from the store was the only guard, and it does not show that a drain will finish.
- **Fix:** Partial snapshots are removed. A snapshot again replaces only commits that the bucket has.
- **Cost:** A [full](bug-full-follower-blocks-drain.md) or [lagging and full](bug-lagging-full-voter-blocks-drain.md) voter blocked the drain
  again, which needed another fix.
- **Test:** `TestFullVoterKeepsItsUnflushedEntries`.
