# Savers with nested prefixes shared threads

- **Found by:** the tester of the known issues.
- **Symptom:** The default saver listed and deleted the threads of a saver with the prefix `langgraph/billing/`.
- **Cause:** A session ID is the concatenation of the prefix and the thread ID.
- **Fix:** A new thread's first record names its `owner`. Other savers omit it from listings and refuse it elsewhere. The owner of
  an existing thread cannot be determined, so it stays shared.
- **Cost:** A read before each deletion. If that read fails, as in a store outage after the client's timeout, the deletion
  proceeds unchecked.
- **Test:** `sdk/typescript/test/langgraph-threads.test.ts` and `sdk/python/tests/test_langgraph_runs.py`: separates the threads
  of savers with nested prefixes.
