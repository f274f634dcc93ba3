# After a TTL was set on an old Claude session, continue resumed it

- **Found by:** the tester of the framework adapters.
- **Symptom:** The model got the old conversation, and the new turn was stored there.
- **Cause:** `mtime` was the session's update time, which every commit advances.
- **Fix:** It is the commit time of the last summary record, with which each change of a transcript ends.
- **Cost:** The store's reads ask for commit times.
- **Test:** `sdk/typescript/test/claude-agent-sdk.test.ts`: advances mtime only with a transcript.
