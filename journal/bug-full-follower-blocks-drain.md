# A follower whose disk filled first blocked the drain

- **Found by:** the tester of disks and store outages.
- **Symptom:** In a store outage, commits continued on two large disks after the third was full. One of the two then failed, and the other
  two nodes neither flushed nor served reads when the store returned.
- **Cause:** A flush needs a committed edit, which the follower can append only after the backlog that it has no space for.
- **Fix and cost:** Those for [a lagging voter](bug-lagging-full-voter-blocks-drain.md).
- **Test:** `TestBacklogDrainsBesideFullVoter`.
- **Failed attempts:** Both are reverted.
  - The first limited commits by the fullest voter. It missed [a lagging voter](bug-lagging-full-voter-blocks-drain.md), and
    [refused commits](bug-one-full-disk-refuses-commits.md).
  - The second let the follower skip the backlog with a partial snapshot, which [discarded synced commits](bug-partial-snapshot-discards-last-copy.md).
