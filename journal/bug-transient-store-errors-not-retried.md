# Errors that the AWS SDK retries were permanent

- **Found by:** a developer, by comparison with `aws/retry` of the SDK and the error pages of S3, Google Cloud Storage and Cloudflare R2. Nothing was run
  against those stores.
- **Symptom:** a transient error with the status 400 failed its call. For a PUT it also switched the process to MD5 until its restart.
- **Cause:** qcommit turns the SDK's retryer off, and its own table lacked the SDK's 14 throttling codes and `RequestTimeoutException`.
- **Fix:** the SDK's tables are used. Its other rules, for connection errors, 429 and four 5xx statuses, were already covered. Also retried are
  `KMS.ThrottlingException` and `TemporaryRedirect` of S3, and `ClientDisconnect` and `ExpiredRequest` of R2. `Unauthorized` and `InvalidSecurity`
  reload the credentials once. `x-amz-retry-after` is followed, up to 1 s.
- **Cost:** none.
- **Option rejected:** the SDK's retryer, whose shared quota stops all retries in an outage.
- **Tests:** `internal/objstore/errorcodes_test.go`.
