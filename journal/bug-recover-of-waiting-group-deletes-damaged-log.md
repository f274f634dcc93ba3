# A `recover` of waiting groups let a node delete the last copy of a commit

- **Found by:** the reviewer of the membership fixes.
- **Symptom:** one disk was rolled back and another damaged. After the `recover` that status named, the damaged node deleted its retired
  log, from which `extract` could read the dropped commits, and status reported no problem.
- **Cause:** a group that keeps its quorum also keeps its history's ID, so every log counted as continued. The comparison of terms finds
  neither a commit that the log does not know to be committed, nor any in a log with lost records.
- **Fix:** the extension of the survivor's log skips `extensionTermGap` terms. Each replica that applies such a gap adds the preceding entry
  to the membership's `recovered_log_ends`. A log from before the gap that is newer than that entry is kept.
- **Rejected:** a new history ID. The membership of the old one stays in force, and a learner that the next leader creates would ignore it.
  Keeping the log of every revoked node: a power loss with one damaged disk would always need an operator to delete it.
- **Cost:** the log is also kept if its additional entries were never acknowledged, which no node can know. The simulated operator deletes
  such a log, but only the retired log of the node that it has declared lost.
- **Limit:** a membership that a replica of release 0.5.0 reports lacks the field.
- **Tests:** `TestRecoverOfWaitingGroupsKeepsDamagedLogWithLostCommit`, `TestRecoverOfWaitingGroupsDeletesDamagedLogThatSurvivorContains`.
