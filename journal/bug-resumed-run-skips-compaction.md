# A resumed run's compaction keeps the summarized items (open)

- **Found by:** the tester of the clients, by comparing random runs with the Agents SDK's `MemorySession`.
- **Symptom:** The session keeps items that the run has summarized. Except in the third case below, the run fails with `HistoryChangedError`.
- **Cause:** The runner gives a session no run ID, and a compaction replaces only what its run is known to have read.
  1. If a compaction item follows the pending call, the runner omits the call, so the write looks like the end of a run.
  2. With an output guardrail and `stop_on_first_tool`, it stores no call at the pause. Only the same session object knows the input.
  3. After a resumed run has failed, a later one with the same `RunContext` cannot be distinguished from its retry.
  4. A run that resumes with a rejection [cannot be distinguished](bug-shared-context-adopts-foreign-pause.md) from failed or unfinished
     ones with its `RunContext`.
- **Failed attempt:** For the first case, every compaction without a later message stored a pause. That
  [lost other runs' turns](bug-resumed-run-adopts-foreign-pause.md). Inferring the input from the current items
  [restored removed ones](bug-resumed-compaction-restores-removed-items.md).
- **Not tried:** For the second case, recording a fingerprint in the `RunContext` at every read.
- **Replaced:** The adapter [no longer infers runs](typescript-adapters-without-inference.md). The tests are
  `openai-agents-compaction.test.ts` and `differential-sessions.test.ts`.
