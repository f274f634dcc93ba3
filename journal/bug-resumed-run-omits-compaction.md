# A run omitted its compaction after a rejected approval

- **Found by:** the tester of the fixes.
- **Symptom:** The summary was omitted. Two separate approvals could cause `HistoryChangedError`.
- **Cause:** Only appended tool results identified a resumed run's input, and one result could count twice.
- **Fix:** The call IDs in the approvals of the `RunContext` identify the input too. Each result counts once.
- **Cost:** Summarized items still remain after text that follows a pending call, or with a reused call ID.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: compacts after a rejected approval.
