# A call was stored twice after a suspension of the client's machine

- **Found by:** the tester of clients.
- **Symptom:** a retry with the caller's commit ID was applied again after a suspension longer than the deduplication window.
- **Cause:** `call_ms` came from the monotonic clock, which omits a suspension.
- **Fix:** all SDKs send the greater of the monotonic and the wall-clock duration.
- **Cost:** a forward clock step beyond the window can turn a retry into `outcome_unknown`.
- **Test:** `TestCallAgeIncludesSuspension`, `test_call_age_includes_a_suspension`, `call.test.ts`.
