# A watch of a prefix over `fetch` reconnected without a delay

- **Found by:** the tester who followed reports about similar SDKs.
- **Symptom:** behind a proxy that ends each stream after one event, an idle watch opened up to 280 streams per second.
- **Cause:** every stream starts with a page, and so counted as a success.
- **Fix:** the starts of consecutive subscriptions without a change are separated by the usual backoff.
- **Cost:** behind such a proxy, a change arrives up to 1.25 s later.
- **Rejected:** a delay after every end, which would slow a failover and a watch that is catching up.
- **Tests:** "backs off if each event stream of a prefix ends without a change".
