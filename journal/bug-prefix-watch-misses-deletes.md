# A merge drops a tombstone within a minute, so a resumed watch misses the delete

- **Found by:** the tester of the documents' caveats.
- **Symptom:** with default settings, a watch of a prefix that was disconnected for 80 s got `deletes_missing` instead of the delete.
- **Cause:** every merge that included the oldest run dropped its tombstones.
- **Fix:** only an erasure drops them. Another merge keeps the run's removal time with them, which schedules that erasure.
- **Cost:** in a small partition, a deleted session's ID stays for up to a quarter of the erase deadline, and one more merge of the index follows.
- **Remaining:** an erasure also drops the tombstones of recent deletes, so a watcher that is disconnected across it gets `deletes_missing`.
- **Option rejected:** keeping young tombstones through an erasure. They would start the next one sooner, and each rewrites the index.
- **Test:** `TestTombstoneOutlivesMergesUntilItsErasure`.
