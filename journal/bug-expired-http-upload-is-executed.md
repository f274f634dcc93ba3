# An HTTP commit with a slow upload was applied, and answered with `outcome_unknown`

- **Found by:** The tester of the server. It was a regression of [the fix for timeouts in an overload](bug-overload-ends-in-timeouts.md).
- **Symptom:** A body took 3 s with `Qcommit-Timeout-Ms` 2,000. An idle leader applied the commit, and answered "not acknowledged within -1.008s".
- **Cause:** The timeout started before the body was read, so that it would bound the wait for memory. It thereby included the upload.
- **Fix:** The deadline excludes the time in reads of the body. Waits for memory still count, and end with a refusal after three quarters of the remaining time.
- **Test:** `TestHTTPTimeoutExcludesTheUpload`.
- **Cost:** Two readings of the clock per read of a body.
