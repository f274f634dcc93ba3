# A compaction removed another worker's items

- **Found by:** the tester who followed earlier leads.
- **Symptom:** An item that was appended during the model call was in neither the summary nor the session.
- **Cause:** The compaction replaced the current history instead of the one that the model had received.
- **Fix:** Messages that the run neither read nor added are kept, directly after the compaction item.
- **Cost:** None measured.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: keeps an item that the model did not receive.
