# Over `fetch`, a large commit never left a silent node

- **Found by:** the tester of the clients.
- **Symptom:** a commit of 4 MiB waited 30 s at a paused node, also when it was repeated.
- **Cause:** the time for its upload exceeded the call's timeout.
- **Fix:** while the first attempt of a large commit waits, the client pings its endpoint, and leaves it without an answer.
- **Cost:** a ping every 2.5 s of an upload. A link that delays the ping as long costs one attempt.
- **Rejected:** changing the endpoint when a call times out, which would still fail the first call.
- **Tests:** "moves a large commit away from a silent node".
