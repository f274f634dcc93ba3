# A direct compaction accepted a new conversation with an equal item

- **Found by:** the tester of the clients.
- **Symptom:** The summary of a deleted history replaced a new conversation that had the same last message.
- **Cause:** The last read item was identified by its bytes alone.
- **Fix:** It is identified by its index and the session's `rewriteVersion` too.
- **Cost:** A direct compaction also fails after another worker's pop of a later item, or a restore, until the next read.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: refuses the summary of a deleted history although the new one
  ends with an equal item.
