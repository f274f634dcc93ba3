# Restarts beside continuous deletes raised a false `disk_erasure_overdue`

- **Found by:** the tester of the core.
- **Symptom:** With a deadline of 600 s and a restart every 75 s, the reported age reached 647 s. No deleted session stayed for over 155 s.
- **Cause:** A checkpoint had the time of the oldest removal that any node reported, which includes that node's erase interval, and then
  waited for a second interval.
- **Fix:** A checkpoint has the time of the oldest removal that a partition still reports. A node's record never advances beyond the
  oldest removal that a node reports. The age in the same run reaches 423 s.
- **Cost:** None. Clean time still counts in steps of at least 30 s, so the age stays too high if uptimes are about that short.
- **Test:** `TestErasureCheckpointCountsTheLocalIntervalOnce` in `internal/controller`.
