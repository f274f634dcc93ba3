# A run failed instead of pausing when its read timed out in a store outage

- **Found by:** the tester of the tools.
- **Symptom:** With an uncached history and a short `timeoutMs`, the run threw `UnavailableError`, and its question and call were not stored.
- **Cause:** The read for the pause's control message tolerated only `StoreUnavailableError`, which the client's timeout can precede.
- **Fix:** After either error, the items are appended without the control message.
- **Cost:** The append still waits for that read to fail, and the resumed run omits its compaction item.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: stores a pending call although the read of the history fails.
