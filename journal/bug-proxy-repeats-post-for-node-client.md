# Behind a proxy that repeats a POST, Node.js reported stored commits as having no effect

- **Found by:** the tester of the documented caveats.
- **Symptom:** a stored commit failed with `UnavailableError` or `WriterFencedError`.
- **Cause:** the client allowed for a repeated request only outside Node.js.
- **Fix:** it does so in every runtime. Only a connection that was never opened still proves that a write had no effect.
- **Cost:** over `fetch` in Node.js, a refused write ends with `OutcomeUnknownError`.
  A fenced writer object gets that error with `isFenced`.
- **Rejected:** an option that declares a direct connection. A client that has one can use the framed protocol.
- **Tests:** "allows for a request that a browser or a proxy has sent twice", "reports that a write had no effect if no connection was
  opened".
