# A large append took effect twice around a large replacement

- **Found by:** the tester of the framework adapters.
- **Symptom:** An item that a replacement had removed reappeared.
- **Cause:** The replacement trimmed the append's first parts, so the appender concluded that it had no effect and repeated it.
- **Fix:** An append that precedes a `replace` message counts as applied and replaced. Still open: items that others append
  between a replacement's first part and its end are hidden, but stay stored until the next replacement or deletion.
- **Cost:** None measured.
- **Test:** `sdk/typescript/test/adapter-writes.test.ts` and `sdk/python/tests/test_openai_agents.py`: an append is not repeated
  after a replacement has trimmed its parts.
