# The Agents SDK's compaction removed a session's TTL and metadata

- **Found by:** the tester who followed users' reports.
- **Symptom:** A compacted conversation never expired, and lost its title.
- **Cause:** `OpenAIResponsesCompactionSession` compacts by `clear_session`, which deletes the session, and `add_items`, which
  creates a new one.
- **Fix:** In both languages, the object remembers the TTL and metadata of the session that it deletes, and sets them again if its
  next append has a compaction item, which `responses.compact` always returns.
- **Rejected:** After any append, a new conversation would get the title of a deleted one, and expire unasked. A `clear_session`
  that only truncates would keep that title too.
- **Cost:** One `stat` per `clear_session`.
- **Test:** `sdk/python/tests/test_openai_agents_runs.py`: `test_compaction_keeps_ttl_and_metadata_unlike_a_plain_clear`.
  `sdk/typescript/test/openai-agents-runs.test.ts`: compactions keep the TTL and the metadata.
