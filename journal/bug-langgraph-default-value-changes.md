# The TypeScript saver dropped a field's default

- **Found by:** the tester of the framework adapters.
- **Symptom:** A generated ID changed between an interrupt and its resumption.
- **Cause:** Only values with a channel version were stored, and a default has none.
- **Fix:** Such values stay in the stored checkpoint's `channel_values`, which older SDKs ignore. Python has no generated
  defaults, and its `InMemorySaver` stores by version too.
- **Cost:** Each checkpoint has the defaults of the unwritten fields.
- **Test:** `sdk/typescript/test/langgraph-runs.test.ts`: keeps the generated default of a field that no node has written.
