# A compaction stored a deleted history again

- **Found by:** the tester of the framework adapters.
- **Symptom:** A session was deleted during a model call, and the run then stored its summary.
- **Cause:** The check used the session object's last read, and the runner reads again directly before a compaction.
- **Fix:** The session accepts the runner's `RunContext`, and keeps for each the messages that the run read for the model or
  added. A compaction needs all of them. A run that is resumed from a serialized state is covered only from its first read after
  that.
- **Cost:** A run's history stays in memory as long as its `RunContext`.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: refuses a run's summary of a deleted history.
