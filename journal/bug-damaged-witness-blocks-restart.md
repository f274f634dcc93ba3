# A damaged witness record is never repaired

- **Found by:** the tester who reviewed the code.
- **Symptom:** after one bit of a stopped node's record had flipped, the node never wrote it again. A later restart beside a dead node stopped a running quorum.
- **Cause:** only a boot that had already verified its record could repair it.
- **Fix:** a node also rewrites the record once all its replicas have caught up with the reports of all voters, which checks the disk
  without the bucket. A revoked node cannot get those reports. If a voter is already silent at that start, the node waits, and its log names the key.
- **Test:** `TestDamagedWitnessRecordIsRewrittenOnceAllVotersHaveReported` in the simulation.
