# After a rolling upgrade, one of the last 8 sequences could not be retried

- **Found by:** the reviewer of the writer fixes.
- **Symptom:** a leader of 0.5.0 applied sequence 2, and a current one sequence 3. The retry of 2 then got `outcome_unknown`.
- **Cause:** the first fingerprint made all earlier sequences count as recorded, but dropped.
- **Fix:** that commit also stores a fingerprint of 0 for each predecessor among the last 8, and 0 matches any content.
- **Cost:** those sequences are not compared, as in 0.5.0, for 7 more commits. A real fingerprint is 0 as often as two collide.
- **Rejected:** accepting every missing fingerprint within the last 8, which would also accept other content under the sequences of a writer object.
- **Tests:** `TestSequenceOfAnEarlierReleaseCanBeRetried`, `TestOnlyTheOwnerOfAnEpochRepeatsSequencesWithoutFingerprints`.
