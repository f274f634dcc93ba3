# A run failed instead of pausing when its read timed out in a store outage

- **Found by:** the tester of the tools.
- **Symptom:** With an uncached history and a short `timeoutMs`, the run threw `UnavailableError`, and its question and call were not stored.
- **Cause:** The read for the pause's control message tolerated only `StoreUnavailableError`, which the client's timeout can precede.
- **Failed attempt:** Appending without the control message after either error still waited for the read, and the resumed run omitted its summary.
- **Fix:** A pause is a plain append, without a read, a compare-and-swap or a control message. The run's `RunContext` has a fingerprint of its input, computed
  from memory: one digest of the items that it read, and one for each item that it added.
- **Cost:** The `RunState` grows by about 300 bytes for each pause, and 25 for each added item. A resumed run whose input was redacted by `replaceItems`, or deleted
  before its pause, now fails with `HistoryChangedError` like any other run, instead of omitting its summary.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: pauses a run without a read, and compacts it after it resumes.
