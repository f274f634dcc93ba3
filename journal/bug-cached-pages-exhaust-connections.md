# In one Chromium tab, the seventh page with a watch could not connect

- **Found by:** the tester who followed reports about similar SDKs.
- **Symptom:** `connect` failed with `UnavailableError`.
- **Cause:** pages in the back/forward cache kept their event streams, and an HTTP/1.1 origin has six connections.
- **Fix:** the SDK closes its streams at `pagehide`, and its watches continue from their cursors at `pageshow`. So does the function in docs/watch.md.
- **Cost:** none.
- **Rejected:** closing the stream alone, after which the watch takes a connection for a long poll at once.
- **Tests:** "a page has no watch request while it is hidden, and continues its watches when it is shown".
