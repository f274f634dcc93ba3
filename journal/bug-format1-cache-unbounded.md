# Format 1 threads were outside the cache's bound

- **Found by:** the tester of the framework adapters.
- **Symptom:** A worker that read unconverted threads ran out of memory.
- **Cause:** A session's size omitted the converted values and the percent-encoded session.
- **Fix:** Both are counted.
- **Cost:** Unconverted threads are evicted and read again sooner.
- **Test:** `sdk/typescript/test/langgraph-threads.test.ts`: evicts format 1 threads by their values.
