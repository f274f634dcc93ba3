# One throttled prefix slowed the reads of all partitions

- **Found by:** the reviewer of the [rate limit](store-throttling.md), before its release.
- **Symptom:** the store throttled every GET of the data of 1 of 12 partitions. 1,554 of 2,000 cold reads failed or took over 1 s, and 159 did without the limiter.
- **Cause:** each of the 16 attempts of such a call lowered the rate of all reads of the node, and its retries then took the turns of the others.
- **Fix:** only the first 8 throttled requests in a row of one prefix lower the rate. The prefix is the key up to its last slash. The same run has 159 such reads.
  The further requests still postpone the recovery by time, so a node that gets no call accepted does not raise its rate.
- **Cost:** a counter for each prefix whose last request was throttled.
- **Remaining,** by calculation: a prefix that accepts some of its calls, or many throttled prefixes, can still lower the rate of all.
- **Rejected,** by calculation:
  - A rate for each prefix. The minimum rate of a node would grow with its partitions, and the priorities would not apply between them.
  - Counting only the first attempt of a call. The rate would still collapse if a quarter of the calls need that prefix.
- **Tests:** `TestThrottledPrefixDoesNotDelayTheOthers`.
