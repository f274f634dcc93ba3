# Differences between stores, and `check-store`

## Problem

qcommit has never run on S3, Google Cloud Storage (GCS) or Cloudflare R2. It turns the AWS SDK's retryer off, so its own table decides what is
transient, and nobody had compared that table with the SDK's. A user could test a bucket only with `go test`, on an empty prefix, and objects remained.

## The comparison

The sources were `aws/retry` of aws-sdk-go-v2 1.49.0, R2's page of error codes, and excerpts of S3's error pages and of GCS's reference for its XML API.
Nothing was run against the three stores. Each fix has a test with a mock, which failed before it.

| Subject | Source | Before | Now |
| --- | --- | --- | --- |
| The SDK's 14 throttling codes, and `RequestTimeoutException` | The SDK retries them with any status | Retried only with 429 or 5xx | The SDK's own tables are used |
| `KMS.ThrottlingException` | Other clients of S3 retry it; its status is reported as both 400 and 503 | As above | Retried |
| `ClientDisconnect`, 400 | R2 says to retry | Permanent | Retried |
| `ExpiredRequest`, 400 | R2's expired signature | Permanent | Retried, like `RequestTimeTooSkewed` |
| `TemporaryRedirect`, 307 | S3, while DNS is updated | Permanent unless it was followed | Retried |
| `Unauthorized`, 401, and `InvalidSecurity` | R2 has no `InvalidAccessKeyId`; S3 has the second code | No reload of the credentials | Reloaded once |
| `x-amz-retry-after` | The SDK waits for it | Ignored | Followed, up to the 1 s that bounds a backoff |
| One write per second and key, 429 | R2 | The 7 backoffs add up to at least 1.29 s | Unchanged; `check-store` warns |
| Version IDs | R2 is reported to send one for a PUT | Only that of a GET counts | Unchanged |
| `DeleteObjects` | GCS documents it, for 1,000 keys | Used | Unchanged |

A transient 400 did more than fail one call. `Put` takes a permanent 400 for a refusal of its CRC-32C header, so one such response switched the
process to MD5 until its restart.

**A wrong guess:** that `NopRetryer` also disables the SDK's correction of clock skew, so that all eight attempts would be signed with the same wrong time.
The SDK stores the skew of a failed call in the client. A test now depends on that.

## Soft delete

GCS keeps deleted objects for 7 days by default. We found that policy only in its JSON API, which needs other credentials than the HMAC key of the S3 interface.

| Option | Result |
| --- | --- |
| A problem in status for every GCS bucket, with a flag to confirm | Rejected: it would be wrong for every correct bucket, and the flag proves nothing |
| A client for the JSON API | Rejected: a second SDK and credential for one setting |
| `check-store` recognizes GCS by its response headers, and prints the command that clears the policy | Chosen. Status still cannot report it. |

## Where the check writes

A sibling prefix would be outside the documented IAM policy, and would test other lifecycle rules. So it uses `check-store/RANDOM/` inside the prefix. No part of
a cluster lists the prefix's root, and `init` looks only under its own names, so the leftovers of a killed check do no harm. The check and the test suite share one
implementation of the contract. Thirteen mocks each have one deviation or harmless difference, and the test compares the whole set of results.
