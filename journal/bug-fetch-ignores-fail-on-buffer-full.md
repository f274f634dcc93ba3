# Over `fetch`, `failOnBufferFull` had no effect

- **Found by:** the reviewer of the writer fixes.
- **Symptom:** a refused commit waited for its whole timeout, and an overload was retried for all of it instead of half. In Node.js, 0.5.0 failed at once.
- **Cause:** the allowance for a [repeated POST](bug-proxy-repeats-post-for-node-client.md) marked each refusal as a lost response, after which refusals are retried.
- **Fix:** it now changes only the class of the error. After a response that was really lost, refusals are still retried.
- **Cost:** the error stays `OutcomeUnknownError`. A refusal follows the search for the commit ID, but the proxy's first request can still arrive after it.
- **Rejected:** detecting a direct connection by a hop-by-hop header. A proxy that copies all headers, or a `fetch` that retries, would defeat that.
- **Tests:** fetch-retries.test.ts.
