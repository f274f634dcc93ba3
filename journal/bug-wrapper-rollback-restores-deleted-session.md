# A refused compaction stored a deleted conversation again

- **Found by:** the reviewer of the adapters' fixes.
- **Symptom:** A session was deleted as `responses.compact` returned. In 98 of 100 trials it had all its items again.
- **Cause:** After a failed `clearSession`, `OpenAIResponsesCompactionSession` reads the session and stores the earlier items if
  they are gone. That read became the run's view, so the append passed.
- **Fix:** The read after a refused `clearSession` does not count.
- **Rejected:** Ignoring it after any failure: after an unknown outcome, the rollback must restore the history.
- **Test:** `sdk/typescript/test/openai-agents-runs.test.ts`.
