# A restore hid a pending erasure

- **Found by:** the tester of leads.
- **Symptom:** No pending erasure after a restore, while replaced objects had the deleted message.
- **Cause:** The restore dropped the delete list with its removal times.
- **Fix:** A batch without keys keeps the oldest time until the first collection. The nodes report it for a quarter of the
  deadline after that, in which the search for orphans runs.
- **Cost:** None. A search that fails for longer shows only as `collection_failing`.
- **Test:** `TestRestoreKeepsErasureOfDeleteListPending`.
