# A restored cluster accepted a `delete_prefix` cursor of release 0.3.0

- **Found by** the reviewer of documented limits, in the code.
- **Cause:** such a cursor has no cluster ID, so it deleted sessions by the versions of another history.
- **Fix:** its versions are compared with the partitions' counters. A decrease, or an advance above 2^39, means a restore or a recovery.
  Refusing all such cursors would break operations that span an upgrade.
- **Test:** `TestCursorWithoutClusterIDIsRefusedOnlyAfterVersionJump`.
- **Cost:** one more request to each partition per page, only for these cursors.
- **Remaining:** between two restores of one backup, the random jumps pass this check with a probability of about 1/16 for one partition.
  A node of 0.3.0 makes no check. Watch cursors are unchanged.
