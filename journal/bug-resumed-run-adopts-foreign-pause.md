# A resumed run used another run's pause

- **Found by:** the reviewer of the recent fixes.
- **Symptom:** A run resumed after a tool approval and compacted. It removed another run's turn, and stored its summary even
  after `clearSession`. The other run had ended with a compaction item, or had paused with the same call ID.
- **Cause:** A run found its pause's control message by call IDs, which can repeat. One without call IDs matched every run.
- **Fix:** Each pause has a random ID, which is also recorded in the run's `RunContext`, so its `RunState` carries it. A run uses
  only the pauses to which it refers. With a shared context, the compaction must be valid for each one that can be the caller's.
  A write without a pending call stores no pause.
- **Cost:** The context has one more approval record for each pause. The Agents SDK's internal `_mergeApprovals` adds it; without
  that method, the summary is omitted. It is also omitted if a compaction item followed the pending call
  ([open](bug-resumed-run-skips-compaction.md)).
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: a resumed run compacts only its own input.
