# An approved run omits its summary (open)

- **Found by:** the tester of the tools.
- **Symptom:** A run that resumes after an approval omits its compaction item with a warning. No item is lost. SDK 0.3.0 stored the summary.
- **Cause:** The run has no unique reference to its pause. `contextStrategy: "replace"` drops the reference, a repeated call ID in a reused
  `RunContext` also matches an earlier one, and an approval inside `asTool` has the ID of the inner call.
- **Fix:** None was attempted.
- **Test:** `test/knownbugs/frameworks/approved-run-omits-summary.mjs`, which is expected to fail.
