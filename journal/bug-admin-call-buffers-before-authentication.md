# Admin calls without a token held memory

- **Found by:** the tester who followed up earlier leads.
- **Symptom:** 1,500 unfinished calls without a token held 1.4 GiB indefinitely.
- **Cause:** gRPC receives a unary request before it runs the interceptor that authenticated it.
- **Fix:** Every method is registered as a stream handler, which authorizes before it receives, and again afterwards.
- **Cost:** One connection can run about 30 admin calls at once.
- **Test:** `TestAdminCallIsRefusedBeforeItsRequest`
