# `extract` counted a replaced node's disk as a replica

- **Found by** the tester of backups.
- **Symptom:** with one lagging replica and a decommissioned node's directory, `extract` exited with 0 and lacked a commit and a delete.
- **Cause:** it counted logs without regard to the membership.
- **Fix:** a range is complete only if the absent voters are no quorum, in the newest membership and in the one before an unapplied change.
- **Test:** `extract`: `TestRangeIsCompleteOnlyWithEveryAcknowledgedWrite`.
