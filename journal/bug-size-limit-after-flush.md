# A small read got `too_large` once compressible messages were flushed

- **Found by:** the tester of features.
- **Symptom:** a page of 21 KB was refused as 8 MB, and forwarding nodes refused pages that the leader returned.
- **Cause:** that of [the same bug with other data](bug-size-limit-refuses-small-page.md). A forwarding node also took the
  leader's estimate for a minimum.
- **Fix:** it refuses a page only after the leader has refused the caller's own limit.
- **Cost:** one more attempt for some pages that are too large.
- **Test:** `TestSizeLimitIgnoresUnrequestedCommitsOfAnExtent`, which does not cover the forwarded estimate.
