# With acquireWriter, a resumed run recreated a deleted session

- **Found by:** the tester of the framework adapters.
- **Symptom:** A run with its `resumeToken` stored a reply with the deleted text.
- **Cause:** A run detected a deletion only by version 0, and the acquisition had created the session again.
- **Fix:** Each write of a run requires the `rewriteVersion` that it has read, or the origin message of a run's rewrite. [The
  design](agent-run-conditions.md) has the options.
- **Cost:** The acquisition still leaves an empty session.
- **Test:** `sdk/typescript/test/openai-agents-runs.test.ts`: stores its items only in its own conversation.
