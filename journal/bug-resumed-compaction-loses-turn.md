# A resumed run lost its compaction on an unchanged session

- **Found by:** the tester of the clients.
- **Symptom:** After `alwaysReject` the summary was omitted. If a compaction item followed the pending call, the resumed run
  failed.
- **Cause:** `RunContext.toJSON` has no call ID for a permanent decision, and a call that was never stored counted as
  deleted.
- **Fix:** The call IDs come from the context's serialization for a `RunState`. A compaction that may have omitted a pending
  call stores a pause without IDs, which is valid while only the run's results follow it.
- **Cost:** That serialization is an internal method of the Agents SDK. Without it, the summary is omitted after a permanent
  decision. It is also omitted if one response has a pending call, a compaction item and text, in this order.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: compacts a resumed run after a permanent rejection, and
  after a summarized call.
