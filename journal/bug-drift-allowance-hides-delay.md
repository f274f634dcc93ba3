# The allowance for clock drift hid long delays on old connections

- **Found by** the reviewer of documented limits, in the code.
- **Cause:** 0.1% of a connection's age counted as drift. After 3.5 days that exceeds the deduplication window, so a delayed retry with
  the caller's own ID could be stored twice.
- **Fix:** the check that ends a connection after a delay of 20 s (more for a large frame) makes no allowance.
- **Test:** `TestFirstSendTimeIncludesTransitAndToleratesDrift`, whose delay of 15 minutes after 100 days now ends the connection.
- **Cost:** one reconnection whenever a client's monotonic clock has lost 20 s.
- **Remaining:** a call's age can be underestimated by up to that limit, which matters for a call that retries for nearly the whole window.
