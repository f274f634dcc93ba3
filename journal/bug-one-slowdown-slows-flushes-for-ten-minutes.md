# One SlowDown tripled the time of flushes for 10 minutes

- **Found by:** the reviewer of the [rate limit](store-throttling.md), before its release.
- **Symptom:** a client flushed after each commit. After one 503 `SlowDown` for the PUT of a manifest copy, its median flush rose from 0.35 s to 1.03 s
  and stayed there.
- **Cause:** any throttled overwrite counted as the [write limit of one key](bug-per-key-write-limit-slows-flush.md), which S3 does not have.
- **Fix:** only the status 429 starts the 10 minutes. Google Cloud Storage and Cloudflare R2 answer that limit with it, and S3 throttles with 503.
  After any other throttled overwrite, the interval lasts 5 s. The median returns to 0.35 s.
- **Cost:** a store that limits one key with 503 refuses a PUT every few seconds. A store without that limit that throttles with 429 still gets the 10 minutes.
- **Rejected:**
  - No interval after a 503. With 60% of the needed writes, the simulation then acknowledged 51 to 65% of the commits instead of about 75%.
  - A lifetime that doubles with each refusal. It would cause about 10 refused PUTs instead of 1 on the stores that have the limit.
- **Tests:** `TestOneSlowDownOfS3SpacesTheWritesOfAKeyOnlyBriefly`. The store of `TestWriteLimitOfOneKeyIsLearnedAndSlowsNoOtherKey` now answers with 429.
