# A restored cluster expired a session whose newest commit was unflushed

- **Found by:** the tester of backups and restores.
- **Symptom:** a retention scan between `init --restore` and `import --continue-sessions` deleted the flushed history of a live session.
- **Cause:** the new cluster knows only the flushed commit times.
- **Fix:** if the store has an owner, the restored manifests get a clock sample that suspends expiry for one period of running time. A restored backup has no owner, and its samples are discarded, so that the time in the backup counts. They had been kept by mistake.
- **Cost:** after such a restore, a session can stay one more retention period, and a replay digest 30 more days.
- **Test:** `TestRestoredClusterKeepsSessionWithUnflushedCommit`.
