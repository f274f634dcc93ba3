# An approved run omits its summary (open)

- **Found by:** the tester of the tools.
- **Symptom:** A run that resumes after an approval omits its compaction item with a warning. No item is lost. SDK 0.3.0 stored the summary.
- **Cause:** The run has no unique reference to its pause. `contextStrategy: "replace"` drops the reference, a repeated call ID in a reused
  `RunContext` also matches an earlier one, and an approval inside `asTool` has the ID of the inner call.
- **Fix:** Only for [an approval inside `asTool`](bug-nested-approval-adopts-foreign-run.md).
- **Open:** With `"replace"`, the session receives an empty context and a result with a call ID. It receives the same from a run that paused before a
  `clearSession`, if a later run has paused with that ID. Storing the summary would then restore deleted history, so a fix must assume unique call IDs.
  With a repeated ID, the context has both pauses, and either run can be the caller. The ID of a call that was rejected inside `asTool` is in no pause, like
  that of a run whose pause is missing.
- **Not tried:** Recording in the session which pauses have ended. That would rule out the earlier run of a repeated ID, unless it is resumed twice.
- **Test:** `test/knownbugs/frameworks/approved-run-omits-summary.mjs`, which is expected to fail.
