# Status reported a complete erasure while an index file could not be removed

- **Found by:** the tester of the core, by reading. A simulation confirmed it.
- **Symptom:** Removals in a node's index directory failed. Status had no pending erasure, although a file held a deleted session's ID.
- **Cause:** The node ignored those errors, and assumed that the directory is clean after one erase interval.
- **Fix:** A removal stays pending until a later cleanup of the directory has completed without an error. Errors are logged.
- **Cost:** An erasure also stays pending while a replica without an open index postpones that cleanup.
- **Test:** `TestErasureStaysPendingWhileIndexFilesCannotBeRemoved` in `test/simulation`.
