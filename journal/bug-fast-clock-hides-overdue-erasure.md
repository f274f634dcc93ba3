# One fast clock hid an overdue erasure

- **Found by:** the tester of partial faults.
- **Symptom:** A stopped node's erasure kept the age of 1 ms.
- **Cause:** Records were dated with the fastest clock, and aged with the controller leader's.
- **Fix:** Both use one clock: the local one, or the median of the nodes if the two disagree.
- **Cost:** None.
- **Test:** `TestErasureIsOverdueDespiteFastClock`.
