# A prefix delete directly after an interrupted conversion exposed the old thread

- **Found by:** the tester of the frameworks.
- **Symptom:** After the delete, `getState` returned the conversation from the percent-encoded session of format 1.
- **Cause:** That session had no record of the move, so a missing new session meant an unconverted thread.
- **Fix:** After reserving the new session, the conversion appends a begin marker to the old one. A reader that finds the
  marker and no new session deletes the old sessions.
- **Cost:** One commit per conversion. The old sessions stay until the thread's next use or `migrateThreads`.
- **Test:** `sdk/typescript/test/langgraph-threads.test.ts`: keeps a thread deleted after an interrupted conversion.
