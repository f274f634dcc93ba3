# A revoked token still read, committed and deleted

- **Found by:** the tester of access control and resource bounds.
- **Symptom:** A request whose body followed its headers 44 s after the revocation succeeded.
- **Cause:** HTTP and unary gRPC authenticated only at the headers.
- **Fix:** They authenticate again just before execution, and authorize with the current rights. So do admin calls.
- **Cost:** One map lookup per request.
- **Test:** `TestHTTPBodyAfterExpiryIsRefused`, `TestAdminRequestAfterExpiryIsRefused`
