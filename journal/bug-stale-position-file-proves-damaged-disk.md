# A stale position file proves a damaged disk complete

- **Found by:** the tester of the replication fixes.
- **Symptom:** a volume returned to an earlier machine with one wrong bit in its last batch, and a commit was lost beside a late leader.
- **Cause:** the first version of the disk proof accepted the position of any boot that the disk contained.
- **Fix:** the file must be from the disk's previous boot. A start names its boot in the file before it writes the boot record,
  because a kill between the two would otherwise lose the proof.
- **Test:** `TestLateVoterKeepsCommitThatAnotherDiskHasLost`, "bit error and return to an earlier machine".
