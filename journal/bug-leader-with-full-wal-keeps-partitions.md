# A leader with a full WAL kept its partitions

- **Found by:** a tester's lead, which the simulation confirmed.
- **Symptom:** Commits got `buffer_full` for a whole store outage, although the other two replicas had space.
- **Cause:** Only a refused index file counted as an impairment of the disk, and an outage produces none.
- **Fix:** A full WAL is an impairment too. It counts only between nodes whose other impairments are equal, because such a leader still flushes.
- **Failed attempt:** A handover to any replica without that impairment. With all disks nearly full, the elections used up the reserves, and
  `TestFullDisksDrainAfterANodeLoss` failed. A handover now needs a quorum of other voters that are less than 80% full.
- **Cost:** The node gets no leadership for balance until 30 s after its WAL was last full.
- **Test:** `TestLeaderWithFullLogHandsOver`.
