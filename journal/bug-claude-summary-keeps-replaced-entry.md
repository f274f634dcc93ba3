# The Claude store's listing showed a replaced entry

- **Found by:** the tester of the framework adapters.
- **Symptom:** `firstPrompt` kept the text of an entry that had been replaced by a redacted one.
- **Cause:** A replacement was folded into the summary as a new last entry.
- **Fix:** A write that replaces an entry of the main transcript folds the whole transcript again.
- **Cost:** Such a write parses the whole transcript.
- **Test:** `sdk/typescript/test/adapter-writes.test.ts`: summarizes a replaced entry by its new content.
