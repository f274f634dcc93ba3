# An approved run cannot store its summary (open)

- **Found by:** the tester of the tools.
- **Symptom:** A run that resumes after an approval and compacts fails with `HistoryChangedError`. SDK 0.3.0 stored the summary.
- **Cause:** The run has no unique reference to its pause. `contextStrategy: "replace"` drops the reference, an `addItems` override without `runContext` records
  none, and a repeated call ID in a reused `RunContext` also matches an earlier one.
- **Fix:** Only for [an approval](bug-nested-approval-adopts-foreign-run.md) or [a rejection](bug-omitted-summary-loses-question.md) inside `asTool`.
- **Failed attempt:** Omitting the summary with a warning [lost the run's unstored items](bug-omitted-summary-loses-question.md).
- **Open:** With `"replace"`, the session receives an empty context and a result with a call ID. It receives the same from a run that paused before a
  `clearSession`, if a later run has paused with that ID. Storing the summary would then restore deleted history, so a fix must assume unique call IDs.
  With a repeated ID, the context has both pauses, and either run can be the caller.
- **Not tried:** Recording in the session which pauses have ended. That would rule out the earlier run of a repeated ID, unless it is resumed twice.
- **Replaced:** The adapter [no longer infers runs](typescript-adapters-without-inference.md). The tests are
  `openai-agents-compaction.test.ts` and `differential-sessions.test.ts`.
