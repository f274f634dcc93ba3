# One wrong node clock failed HTTP writes through that node

- **Found by:** the tester of partial failures.
- **Symptom:** with a clock 15 minutes fast or slow, writes without `commit_id` got `invalid_argument` or `outcome_unknown`.
- **Cause:** the node dated the generated commit ID by its own clock.
- **Fix:** after that refusal the node repeats the write with an ID with the cluster's time, if
  [no attempt can have taken effect](bug-suspended-node-applies-commit-twice.md).
- **Cost:** while its clock is wrong, each such write takes two attempts. Status does not report the skew.
- **Test:** `TestWriteWithoutCommitIDSurvivesWrongClock`.
