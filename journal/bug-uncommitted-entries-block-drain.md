# Uncommitted entries blocked the drain beside a full disk

- **Found by:** the tester of the fixes for full disks.
- **Symptom:** One disk stayed full, and another node became silent under load. Their partitions neither flushed nor served reads.
- **Causes:**
  - The full voter had no space for the leader's uncommitted entries, which precede every later edit.
  - Each append of one iteration of the event loop was compared with the same free space, whose measurement could be 1 s old. One batch had
    3.6 MB beside a reserve of 2.1 MB. It waited indefinitely, and so did the records that would have released space.
- **Fix:** The [blocked leader's flush](bug-lagging-full-voter-blocks-drain.md) includes uncommitted writes, whose retries are acknowledged only
  after the publication. Admission adds up an iteration, and measures the disk before it relies on unallocated space. Records that precede the
  release of a segment may use most of the reserve's last quarter.
- **Cost:** One comparison per commit, and one `statfs` in an iteration whose entries exceed the spare segments. Another program can still fill
  the disk between that call and the write.
- **Tests:** `TestRetryOfBlockedWriteWaitsForPublication`, `TestAdmittedBurstFitsADiskThatHasJustFilled`, `TestBatchBeforeAReleaseDoesNotWaitForSpace`.

The simulation required two synced disks at each acknowledgment. It now also accepts a commit that an export of the bucket returns.
