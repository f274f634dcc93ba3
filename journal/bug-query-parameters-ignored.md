# `POST /v1/delete_prefix?dry_run=true` deleted the sessions

- **Found by:** the tester of clients.
- **Symptom:** `dry_run` and `expected_version` in a query string were ignored, with status 200.
- **Cause:** only the watch examined the query string.
- **Fix:** an operation with a query string gets `invalid_argument`.
- **Cost:** a proxy must not add query parameters.
- **Test:** `TestHTTPOperationWithQueryStringHasNoEffect`.
