# Two tests failed on a loaded machine

- **Found by:** a run of the race detector at a load average of 80.
- **Symptom:** `TestSecuredClusterFromDocumentation` got `unauthenticated` for a new token. The conformance scenario "a leader that fails
  every request is tried by one request at a time" counted 22 attempts instead of at most 16.
- **Cause:** both tests were wrong. The first waited until one node had reloaded the tokens, and then called another. In the second, the
  SDKs deliberately send all calls if the first request is unanswered for one backoff, which was 200 ms at that step.
- **Fix:** the first waits for every node. That scenario and its neighbor start their 500 calls when the backoff is 1 s, and wait for two
  more attempts. Their upper limits are unchanged.
- **Test:** with repeated 0.8 s stops of the fake cluster, the two scenarios failed 33 of 40 runs before and 0 of 40 after. Both still fail
  if the Go client sends all calls at the end of a backoff. A stall of over 1 s can still fail them.
