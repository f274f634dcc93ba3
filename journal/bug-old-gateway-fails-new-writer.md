# A gateway of 0.5.0 failed a writer object of the current SDKs

- **Found by:** the reviewer of the writer fixes, in one of two runs of about 20 restarts between the releases, with `--client-routing gateway`.
- **Symptom:** a writer with the default options failed with `outcome_unknown`, "can no longer compare its content".
- **Cause:** a leader had applied a batch with `owns_epoch`, and stored no fingerprint. The gateway dropped that field from the retry.
- **Fix:** such a commit keeps the fingerprints of the last 4 sequences, which is the default of `max_in_flight_count`. The count byte is gone, because
  the length gives the count.
- **Cost:** 16 bytes instead of 1 in each record and head of a writer object. Its record is now as large as that of a commit ID, so
  `TestSequenceIsCheaperThanCommitID` became `TestSequenceCostsNoMoreThanCommitID`. A writer with more than 4 commits in flight can still get that error
  while a gateway runs 0.5.0.
- **Rejected:** accepting every retry in an owned epoch, which would acknowledge other content of a caller who continues that epoch. An error that the
  client retries at another gateway, because the old one would first retry it as a failure of the partition's leader. A cluster format, for a field of one request.
- **Tests:** `TestWriterObjectSurvivesAGatewayThatDropsOwnsEpoch`.
