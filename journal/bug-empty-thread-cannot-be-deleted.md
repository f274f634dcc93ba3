# The Python saver refused to delete a thread that had only a TTL

- **Found by:** two testers.
- **Symptom:** `delete_thread` called it a thread of SDK 0.3.0.
- **Cause:** A session without messages names no owner.
- **Fix:** Such a session has nothing that could belong to another saver, and is deleted, as in TypeScript.
- **Cost:** None.
- **Test:** `test_saver_deletes_a_thread_that_has_only_a_ttl`.
