# A resumed run's compaction was attributed to a later run of its RunContext

- **Found by:** the developer of the adapters, by reading the code, and the tester of the tools.
- **Symptom:** A run paused for an approval, and a later run with the same `RunContext` failed or paused. The first resumed and compacted.
  It removed items that it had not read, or stored its summary after `clearSession`.
- **Cause:** A run that resumes with a rejection calls no session method before its compaction. If its call was deleted or never stored,
  the later run's input was used. After an approval, a repeated call ID selected the pause of a finished run.
- **Fix:** The rejections of a context are tracked until a stored result or a compaction follows them. Meanwhile, a compaction must be valid
  for their pauses, and its input is unknown if the context has had several runs in that session. It is also unknown if the caller's
  decision has no unanswered pause.
- **Cost:** With a shared context, the first compaction item after a rejection is [omitted with a warning](bug-resumed-run-skips-compaction.md).
- **Later:** Another run's compaction [ended the tracking early](bug-third-run-ends-rejection-tracking.md).
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: "is not attributed to a later run" and "does not use the pause of a
  finished run".
