# A leader whose disk reads hung kept its partitions

- **Found by:** the tester of the core.
- **Symptom:** Requests that needed an index page failed indefinitely, with a healthy status.
- **Cause:** Only the age of syncs was measured.
- **Fix:** Any read of the data directory that is pending for 2 s impairs the node, and status reports `disk_failing`. See [the handover
  rule](bug-leader-without-store-keeps-leadership.md).
- **Cost:** Two more mutex operations per disk read.
- **Test:** `TestLeaderWhoseDiskReadsHangHandsOver`.
