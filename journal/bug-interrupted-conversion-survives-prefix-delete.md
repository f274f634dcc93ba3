# A prefix delete exposed a format 1 thread after an interrupted conversion

- **Found by:** the tester who followed earlier leads.
- **Symptom:** The conversation from before the conversion returned after `deletePrefix`.
- **Cause:** Only the converting write deleted the percent-encoded sessions.
- **Fix:** A saver's first write to a stored thread deletes any that remain. It looks for them instead of a marker, which also
  covers conversions by earlier releases. Until a write or `migrateThreads` succeeds, the thread counts as unconverted, and a
  prefix delete misses its old sessions.
- **Cost:** One round trip more in a TypeScript saver's first write to each cached thread.
- **Test:** `sdk/typescript/test/langgraph-threads.test.ts`: completes an interrupted conversion before the next write.
