# A compaction deleted what its run had never read

- **Found by:** the tester of the framework adapters.
- **Symptom:** The items before a subclass's limit, and another application's messages, were neither in the session nor in the
  summary.
- **Cause:** The compaction kept only control messages and the items after the view. `replace_suffix` also dropped the messages in
  its range that are not items.
- **Fix:** A view starts at the first item that the runner has received. Earlier items, and all messages that are not items, stay
  before the summary.
- **Rejected:** A refusal would fail every compaction of such a subclass. After the summary, the old items would push it out of
  the limit.
- **Cost:** Such a session does not shrink below its unread items.
- **Test:** `sdk/typescript/test/openai-agents-runs.test.ts`: compactions keep the items that a subclass omits; a compaction and a
  transaction keep the messages that are not items.
