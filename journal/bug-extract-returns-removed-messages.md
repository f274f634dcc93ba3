# `extract --store` printed removed messages

- **Found by:** the tester of recovery.
- **Symptom:** an old log had an append that a flushed truncation, or a delete and its erasure, had removed. The import stored it again.
- **Cause:** a later head in the bucket was a conflict only if the log itself had a removal. An erased session has no head, like an unflushed one.
- **Fix:** a later truncation or replacement, or a trim beyond the start of the log's messages, is a conflict too. The manifest records the
  flushed versions of each history, also across restores and recoveries. A session with a flushed write and no head was therefore deleted.
- **Rejected:** comparing only versions. Replicas on old disks use flushed versions again, so the manifest also has each history's last commit time.
- **Cost:** about 10 bytes per manifest, and 30 for each of the last 16 restores.
- **Limit:** a manifest or flush of release 0.3 lacks this record, so a session that was erased before it still looks unflushed.
- **Tests:** `TestAppendConflictsWithLaterRemovalInBucket`, `TestFlushedCreationConflictsWithErasure`, `TestFlushAfterRecoveryExtendsThePreviousHistory`.
