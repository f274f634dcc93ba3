# Another run's compaction ended the tracking of a rejection

- **Found by:** the tester of the clients.
- **Symptom:** Three runs shared a `RunContext`. Before the first resumed with a rejection, the second compacted and the third failed. The first then removed the
  second's turn, or stored its summary after `clearSession`.
- **Cause:** Every compaction counted as that of the rejected run, which left the failed run as the only possible caller.
- **Fix:** In a context with several runs, only a stored result ends the tracking.
- **Cost:** If that result is never stored, because it is summarized or belongs to a call inside `asTool`, the context
  [refuses later summaries](bug-omitted-summary-loses-question.md) in that session while it has a failed or unfinished run. The session receives the same calls if the rejected run compacts first and a
  new run second, so the test that required the second summary now uses a new context.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: tracks a rejection beyond the compaction of another run.
