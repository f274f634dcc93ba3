# `recover` discarded commits that a learner held

- **Found by** the tester of open leads.
- **Symptom:** the group continued from a stopped voter's old log, although its replacement had every commit.
- **Cause:** only voters were candidates.
- **Fix:** [the comparison of logs](bug-recover-chooses-shorter-log.md) covers every replica on an answering node. The called node can have
  missed the learner's join, so it also probes the addresses in the bucket, and refers the operator to a node that its map lacks.
- **Test:** `TestRecoverContinuesFromNewestLog`.
