# A late PUT of a position record undid a revocation

- **Found by:** the tester of recoveries.
- **Symptom:** A node that was declared lost returned, took itself for a replaced node, and deleted the only copy of 12 commits.
- **Cause:** The revocation was a value of the position record, which the node itself overwrites.
- **Fix:** The revocation is the tombstone `revoked/NODE`, which nothing overwrites or deletes. A node reads it with each read of
  its position record. `recover` still writes the old value too, for the nodes of earlier releases. The deletion no longer depends
  on either.
- **Cost:** A second, concurrent GET at each start and before each write of the position record.
- **Tests:** `TestLatePutOfPositionRecordDoesNotUndoRevocation`.
