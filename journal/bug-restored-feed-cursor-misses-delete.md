# A feed with restored cursor files missed a delete

- **Found by:** a tester of the fixes to import, backup and the change feed.
- **Symptom:** The consumer kept an erased session, with standard output or an output directory on the restored volume.
- **Cause:** The older session set lacked its ID, and nothing outside the restored files showed their age.
- **Fix:** The session set has the inode number and birth time of the cursor file. A copied cursor continues from tombstones, but derives no
  deletes from its set until it has caught up or `--confirm-cursor` is passed.
- **Cost:** One more transaction per saved cursor. A moved cursor needs the flag once if an erasure has overtaken it, or if it starts a
  partition from version 0.
- **Test:** `TestRestoredCursorDeliversEachDeleteOrFails`.
- **Not covered:** A rollback of the block device preserves that identity. The files and the bucket then equal those of a consumer that only
  lags, and erasure forbids keeping the ID, so the feed can neither detect nor deliver it. Only the consumer can see the repeated batch
  number.
