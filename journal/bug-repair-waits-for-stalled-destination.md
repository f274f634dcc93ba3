# A repair waited for a destination with a stalled disk

- **Found by:** the tester of the core, who also saw a repair choose a node with a full disk.
- **Symptom:** Partitions kept a dead voter beside two healthy spare nodes, and status had no `disk_failing`.
- **Cause:** A growing log counted as progress, but it grows in memory without a sync. Placement ignored the state of disks.
- **Fix:** A node reports `disk_failing` when a write to its WAL is unsynced for 10 s. A node with that problem or a full buffer receives
  a replica only in a repair that has no healthy destination. A learner whose node stays so for the dead node timeout moves to a healthy one.
- **Cost:** A repair prefers a healthy node in a shared zone to an impaired one in a third zone.
- **Test:** `TestRepairReplacesDestinationWithStalledDisk` in `test/simulation`.
- **Rejected:** Measuring progress by the synced index. It misses a learner whose disk stalls while it loads its index files.
