# The long polls of three tokens stopped all forwarded requests

- **Found by:** the tester of the fixes for disks and resource bounds.
- **Symptom:** Beside 66,000 unary long polls through one node, the commits of a fourth token failed with "the client is at MaxInFlightCount".
- **Cause:** The forwarding client had the SDK's default bounds, which all tokens share and which are below those of the server.
- **Fix:** Its bounds exceed what the server's limiters admit.
- **Cost:** None.
- **Test:** `TestForwardingIsNotLimitedByTheDefaultsOfTheSDK`.
