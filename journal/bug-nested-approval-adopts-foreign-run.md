# After an approval inside asTool, a compaction was omitted or attributed to another run

- **Found by:** the tester of the tools (the omission), and the tester of the clients.
- **Symptom:** The resumed run omitted its summary. With a shared `RunContext` it removed another run's turn, or stored its summary after `clearSession`.
- **Cause:** The decision has the ID of the inner call, but the pause and the stored result have that of the outer one.
- **Fix:** The result of any call of an unanswered pause resumes that pause.
- **Cost:** None.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: compacts after an approval inside an agent tool.
