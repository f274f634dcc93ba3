# The Claude store listed the summary of an incomplete write

- **Found by:** the tester who followed earlier leads.
- **Symptom:** `load` returned null, but the listing had the write's `firstPrompt`.
- **Cause:** The end marker was alone in the last commit, so after a crash the summary was the last message.
- **Fix:** The last record shares the end marker's commit.
- **Cost:** None measured.
- **Test:** `sdk/typescript/test/adapter-writes.test.ts`: does not list the summary of a write whose records end at the limit of a
  commit.
