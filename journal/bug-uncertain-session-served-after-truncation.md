# Deleted messages were served after a restore with missing data

- **Found by:** the tester of backups.
- **Symptom:** a client appended to an uncertain session and replaced that message. A page that ended before the restore's unreadable marker then returned deleted messages.
- **Cause:** reads recognized an uncertain session only by its rewrite version, which every truncation replaces.
- **Fix:** a read of messages from before such a restore also fails while the marker is part of the session.
- **Cost:** one more index lookup for those reads, while the partition has quarantined objects.
- **Test:** `e2e`: `TestCommitsAfterRestoreWithLostIndexFileNeitherExposeNorLoseData`.
