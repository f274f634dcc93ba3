# A second restore of one backup can lower a session's writer epoch (open)

- **Found by:** the tester of the operator's tools.
- **Symptom:** in half of the restores of a backup that was restored before, the next epoch is lower than an earlier one. None is reused, and
  the cluster fences the earlier writer. Only a use of the epoch as a fencing token elsewhere is affected.
- **Cause:** an epoch is a constant plus the version, and each restore draws its first version from the same 2^43 values.
- **Why it is open:** the second restore sees neither the first nor its recoveries, so only a clock or a shared record can order them. The
  options were worked out on paper, and none was built:

| Option | Result |
| --- | --- |
| Take the first version from the clock | The 53 bits hold 2^10 disjoint intervals of 2^43 values, one for each month of 85 years. An order within seconds leaves about 20 random bits, so a version of one restore could match in another with a probability near 10^-6, where 10^-13 is promised. That would trade a wrong answer in the cluster for a wrong order outside it. |
| Count the restores in the backup's store | It needs write access there, misses `recover` and restores in place, and nightly test restores would use up the 850 intervals in under three years. |
| Give epochs a start of their own in each history, from the clock, and leave the versions random | It orders sequential restores while the clocks are right. It needs a manifest field, a time in the Recovery entry, and the earlier starts for repeated acquisitions, and so a new cluster format and bucket format. This is the fix that is left to try. |

- **Test:** `test/knownbugs/second-restore-lowers-writer-epoch.py`, which is expected to fail.
