# A feed with restored cursor files missed a delete

- **Found by:** a tester of the fixes to import, backup and the change feed.
- **Symptom:** The consumer kept an erased session, with standard output or an output directory on the restored volume.
- **Cause:** The older session set lacked its ID, and nothing outside the restored files showed their age.
- **First fix, removed:** The session set had the inode number and birth time of the cursor file, and a copy needed `--confirm-cursor`.
  A rollback of the block device preserves that identity. The files and the bucket then equal those of a consumer that only lags, and
  erasure forbids keeping the ID, so only the consumer knows the difference.
- **Fix:** The consumer passes `--last-batch`. Without it, every existing cursor counts as possibly rolled back. The feed then adds all
  sessions that have changed since the cursor to its set before it writes a batch, and fails if an erasure or a restore prevents that.
- **Options rejected:**
  - A flag that is only checked when present leaves the default unsafe.
  - A flag that is always required stops every existing feed at the upgrade, also one that the bucket can prove complete.
  - Failing only in the overtaken partition lets the others write batches. The rolled-back cursor then reaches the consumer's number, and
    passes the next check with an incomplete set. A crash before the feed has caught up has the same effect.
  - Checking only the upper bound accepts a constant `--last-batch 0` forever. The lower bound also reveals a destination that has lost batches.
- **Cost:** A feed that is stopped across an erasure needs the flag. Without it, a start reads the new index entries twice. A batch needs
  two syncs fewer.
- **Tests:** `TestRestoredCursorDeliversEachDeleteOrFails`, `TestRolledBackFeedFailsOrConverges`,
  `TestLastBatchMustMatchTheCursorAndThePendingFiles`.

## A snapshot within the last batch

A tester rolled the cursor back to the middle of batch N. A true `--last-batch N` passed, although the session set lacked the rest of that
batch, and the consumer kept 116 of 200 erased sessions. The set now counts as complete only for a *closed* batch. The first version closed
a batch only when it saved the cursor, so a broken pipe followed by an erasure needed a new start; the model tests showed that. Every exit now
closes it. A kill during a batch on standard output still looks like such a snapshot, and is refused after an erasure.
