# A serving partition was reported as unavailable

- **Found by:** the tester of upgrades and status.
- **Symptom:** Status advised `recover` for a partition whose leader had lost its link to the controller leader.
- **Cause:** Only the leader's own report counted.
- **Fix:** A group also has a leader if a voter in the highest reported term follows a silent node. Status, the metric and
  repair use that rule.
- **Cost:** None. The dead node still keeps a partition while it cannot reach one of the other voters, because the move would
  be unsafe.
- **Test:** `TestPartitionOfSilentLeaderIsAvailableAndIsRepaired`.
