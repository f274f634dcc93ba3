# The first run of a conversation could not compact after a title was stored

- **Found by:** the tester of the framework adapters.
- **Symptom:** `HistoryChangedError`, although nothing had been removed.
- **Cause:** The view of a missing session took the `rewriteVersion` of its creation for a removal.
- **Fix:** A view with version 0 has read nothing, so nothing that it has read can be removed. All stored items are those of
  others.
- **Cost:** None.
- **Test:** `sdk/typescript/test/openai-agents-runs.test.ts`: the first run compacts although another caller has created the
  session.
