# A peer's shutdown record proved an old disk

- **Found by:** the tester of the rejoin fixes, by reading. The simulation then showed it.
- **Symptom:** a node shut down while PUTs failed, started again and committed with the leader. It then rebooted from a snapshot of that
  shutdown, and formed a quorum with the third voter, without the commit.
- **Cause:** that voter still had the shutdown record, and the witness record was unchanged. The voter had been down during the second boot,
  had skipped storing it on a full disk, or had crashed before it wrote the record.
- **Fix:** after a shutdown that peers record, a voter acknowledges nothing until the bucket or every other voter has stored a later boot.
  - The position file marks such a shutdown. Until a witness record is written, the node omits no silent voter.
  - A peer replaces a shutdown record also on a full disk, and sends no report before that is synced.
- **Model:** both only withhold an input of package `rejoin`, the bucket check or a report, so `test/rejoinmodel` is unchanged.
- **Test:** `TestShutdownRecordOfPeerProvesNoOldDisk`. Each of its three cases lost a commit.
- **Cost:** such a restart waits for the store if another voter is absent or cannot sync, even while GETs succeed. A full disk spends one
  block of its reserve for each shutdown record that it had stored before.
