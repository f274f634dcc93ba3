# A state that resumed in a failed run's RunContext deleted that run's history

- **Found by:** the tester of the framework adapters.
- **Symptom:** A later turn was replaced by the summary of a cleared conversation.
- **Cause:** The context's only open view was taken for that of the resumed state. The rejected call was no longer stored, so no
  check saw the resumption.
- **Fix:** A view records its context's rejections at each read and receipt, and a new one makes a compaction ambiguous. Two cases
  remain that send the same requests as a valid run. [The design](agent-run-conditions.md) has the options.
- **Cost:** It relies on the undeclared parameter `functionTool` of `isToolApproved`. The tests fail if that disappears.
- **Test:** `sdk/typescript/test/openai-agents-runs.test.ts`: a state does not pass for a failed run; a run compacts after
  onApproval has rejected a call without a pause.
