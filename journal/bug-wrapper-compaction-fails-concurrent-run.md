# The wrapper's compaction failed every concurrent run

- **Found by:** the reviewer of the adapters' fixes.
- **Symptom:** A run failed with `HistoryChangedError` because another run had compacted through
  `OpenAIResponsesCompactionSession`.
- **Cause:** That compaction deletes the session, and stored no origin marker.
- **Fix:** Its summary gets the marker, in both languages.
- **Cost:** One read and one control message for each compaction.
- **Rejected:** See [the conditions](agent-run-conditions.md).
- **Test:** `sdk/typescript/test/openai-agents-runs.test.ts`, `sdk/python/tests/test_openai_agents_runs.py`.
