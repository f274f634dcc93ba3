# `recover` succeeded, and left a moved group without a leader

- **Found by:** the reviewer of the membership fixes.
- **Symptom:** a replica moved from C to D while A lagged. D's disk was then destroyed, and B's rolled back. `recover D` exited with 0, but
  the partition never elected a leader, and status named no command that would help.
- **Cause:** C reports the membership for which it has deleted its replica, and no voter votes for a log that lacks that entry. `recover`
  saw a quorum of voters with logs, and only told them of the loss.
- **Fix:** a group none of whose remaining voters can be elected is forced, like one with too few logs.
- **Rejected:** forgetting the membership. Its index would be reused within one history, and C's record could delete the new replicas.
- **Cost:** none.
- **Test:** `TestRecoverForcesGroupWhoseVotersLackItsMembership`.
