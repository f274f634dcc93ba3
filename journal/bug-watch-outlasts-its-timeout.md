# Python and TypeScript watches reported an unavailable cluster 20 s after their timeout

- **Found by:** the tester of the clients.
- **Symptom:** with a timeout of 2 s and no node, the watch failed after 22 s.
- **Cause:** every repeated request was a long poll, whose wait extends its deadline.
- **Fix:** as in Go, it is one only after an answer without a subscription. Over `fetch`, where a proxy can end any event stream, it stays one, but loses its wait
  with its first failed attempt.
- **Cost:** none. A long poll that a node holds when it falls silent, or a node of 0.4.0 when it dies, can still add its wait.
- **Rejected:** plain reads over `fetch`, which would loop without a delay behind a proxy that ends each stream.
- **Tests:** "the repeated request of a subscription has no longer timeout than a read" in the conformance suite, fetch-retries.test.ts.
