# `recover` left the right half of a split without a quorum

- **Found by** the tester of open leads.
- **Symptom:** the command succeeded, but one partition had no leader until it was repeated.
- **Cause:** the forced log applied a split, which created a group with the lost members after the inspection.
- **Fix:** the command inspects again until every forced group leads. The comparison with the bucket covers such halves too.
- **Test:** `TestRecoverForcesRightHalfOfUnappliedSplit`.
