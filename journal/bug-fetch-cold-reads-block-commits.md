# Over `fetch`, reads of a hanging store made commits fail

- **Found by:** the tester of the SDKs.
- **Symptom:** 400 of 1,000 commits timed out beside 25 cold reads per second.
- **Cause:** all requests shared 128 slots, and a cold read held one for its whole timeout.
- **Fix:** small writes, large writes and other requests each have their own slots. A call that has had a slow attempt moves to a second
  set, so retries at a partition without a leader do not block others either.
- **Cost:** up to 544 requests in flight instead of 128. Such a read still ends with `UnavailableError` instead of `StoreUnavailableError`,
  because no attempt lasts the node's 14 s.
- **Rejected:** a priority for writes, which frees no slot that a read holds.
- **Tests:** "sends a commit at once while reads hang", and the test after it.
