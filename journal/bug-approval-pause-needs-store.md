# The append that paused a run needed the object store

- **Found by:** the reviewer of the recent fixes.
- **Symptom:** During a store outage, a run with an uncached history threw `StoreUnavailableError` instead of pausing for an approval.
- **Cause:** The append reads the history to compute the digest for the pause's control message.
- **Fix:** If that read fails with `StoreUnavailableError`, the items are appended without the control message.
- **Cost:** The append still waited for the read to fail, until [the read was removed](bug-approval-pause-times-out-without-store.md).
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: stores a pending call although the history is unreadable.
