# After a tool approval, a compaction ignored other workers

- **Found by:** the tester of the frameworks.
- **Symptom:** A resumed run stored the summary of a deleted conversation, or removed another worker's turn.
- **Cause:** A resumed run does not read its input again. The session took a later read for that input.
- **Fix:** `prepareHistoryItemsForPersistenceComparison` identifies the later reads. The input of a resumed run is the
  history up to the tool calls whose results it stores. If the session had changed before such a call was stored, a control
  message says so. With an unknown input, nothing is removed and the summary is omitted.
- **Cost:** A pause for an approval takes a read and a compare-and-swap. An omitted summary is the only record of the tool
  calls that the runner had not stored yet.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: the compaction of a resumed run.
