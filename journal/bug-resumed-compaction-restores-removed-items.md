# A resumed run's compaction stored removed items again

- **Found by:** the tester of the clients.
- **Symptom:** An item was redacted or trimmed while a run awaited an approval. The run then stored its summary, and removed
  the replacement.
- **Cause:** The run's input was inferred from the current items before its tool call, so the history was compared with
  itself.
- **Fix:** A run's input is never inferred. The write that pauses a run has a control message with the digest of the items,
  and the offsets of those that the run has not read. Another digest is a `HistoryChangedError`. Without the message, no
  summary is stored.
- **Cost:** One control message for each pause, until the next compaction. The summary is omitted for a run that SDK 0.3.0
  paused, and for one whose pause the runner did not store (an output guardrail with `stop_on_first_tool`) if it resumes with
  another session object.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: stores no summary of a resumed run.
- **Failed attempts:** A marker for a change before the pause could not show a later change, and `replaceItems` removed it.
