# A resumed run omitted its compaction, or kept summarized items

- **Found by:** the tester of the fixes.
- **Symptom:** The summary was omitted after a rejected approval. Summarized items remained after text or reasoning that
  followed a pending call, or with a reused call ID.
- **Cause:** The run's input was taken to end at the first call with the ID of a result that it had appended.
- **Fix:** The decisions of the `RunContext` select the control message of the run's pause, which has the exact number of
  items. See [the related bug](bug-resumed-compaction-restores-removed-items.md).
- **Cost:** None besides that message.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: compacts after a rejected approval, and compacts a
  resumed run.
