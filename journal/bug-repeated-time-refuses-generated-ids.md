# Wrong clocks fail SDK writes with generated commit IDs (open)

- **Found by:** the tester of the core, and the simulation (two slow clocks).
- **Symptom:** after fast clocks are corrected, new writes get `outcome_unknown` while the time repeats that of expired IDs. That lasts for the size or the
  duration of the jump, whichever is shorter. With two slow node clocks, they get `invalid_argument`.
- **Cause:** the leader knows only the time in the ID. It cannot tell a new ID from the replay of an expired one, nor two slow clocks from a fast follower and
  a fast client.
- **Failed attempt:** each SDK repeated a refused first attempt with an ID without a time. That
  [applied a commit twice](bug-gateway-retry-applies-commit-twice.md), and was reverted.
- **Rejected:** a retryable error for an ID from the future only postpones the failure to the timeout. Accepting it on the evidence of one clock lets one fast
  node keep the deduplication sections of every partition that it follows.
- **Not tried:** a protocol field with which the leader and every forwarding node state that no earlier attempt exists. A node without it must count as unknown.
- **Script:** `test/knownbugs/core/repeated-time-refuses-generated-ids.py`. It sends an ID in the SDKs' format over HTTP, so it cannot confirm a fix in the SDKs.
  The simulation's checker allows a refusal without effect while two clocks are slow.
