# A used sequence with other content was acknowledged and not stored

- **Found by:** the tester of the documented caveats.
- **Symptom:** a worker resumed with a sequence that was one commit old. It got `duplicate`, and its messages were nowhere.
- **Cause:** `CheckWriter` compared only the number.
- **Fix:** the writer's extension ends with fingerprints of the last 8 sequences. Other content gets `commit_id_reused`, and an earlier
  sequence `outcome_unknown`. The SDKs keep at most 8 in flight. A writer object sets `owns_epoch` instead.
- **Cost:** 32 bytes per log record and head for callers who choose sequences, for the SDKs of 0.5.0 and over `fetch`; 16 for other
  writer objects ([why](bug-old-gateway-fails-new-writer.md)). A caller that has more than 8 unanswered sequences, such as a writer of 0.5.0 with a higher `max_in_flight_count`, can get
  `outcome_unknown` after a failover. A sequence that a leader of 0.5.0 has applied last is still not compared.
- **Rejected:** see [one-writer-per-epoch.md](one-writer-per-epoch.md).
- **Tests:** `TestUsedSequenceNeverSucceedsWithOtherContent`, `TestWriterRetriesAnyNumberOfPipelinedCommits`, and two scenarios of
  `writers.yaml`. `TestWritersOverHTTPAndOnTheCommandLine` had asserted the bug.
