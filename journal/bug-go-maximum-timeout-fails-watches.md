# With the maximum timeout, Go long polls timed out at once

- **Found by:** the tester of the SDKs.
- **Symptom:** with `Timeout: math.MaxInt64`, a watch ended after 25 ms.
- **Cause:** the sum of the timeout and the wait overflowed.
- **Fix:** the sum saturates.
- **Cost:** none.
- **Test:** `TestLongPollWithMaximumTimeoutWaits`.
