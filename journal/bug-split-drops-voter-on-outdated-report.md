# A split dropped a voter on an outdated report

- **Found by:** the tester of recorded histories.
- **Symptom:** A follower stalled during a split and then crashed. The right half shrank to two voters, and the loss of one
  disk then stopped it.
- **Cause:** One answer "no such replica" removed the voter 5 s later, although its node had been silent since, or had yet to
  apply the split.
- **Fix:** The node must repeat that answer for 5 s of uninterrupted contact. A node with a replica whose range still
  contains the right half reports that it may fork, and that answer does not count.
- **Cost:** A right half has only two working replicas for as long as the third node's fork is blocked.
- **Tests:** `TestVoterThatHasYetToSplitStaysInRightHalf` in `test/simulation`, and
  `TestVoterIsMissingOnlyAfterRepeatedReports` in `internal/replication`.
