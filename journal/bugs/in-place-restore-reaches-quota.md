# `restore-sessions --in-place` deleted sessions that a quota kept it from importing

- **Cause:** it compared only the current usage with `max_bytes`, and checked each session just before its delete. Any refusal also canceled the other sessions' imports.
- **Fix:** before the first delete it reads the policies of all sessions, and adds the growth of each to the usage.
- **Cost:** it reads the sessions under a quota once more from the source.
- **Limits:** it needs an admin token, and concurrent commits can still fill the quota. The command then fails, and repeating it under a higher quota completes it.
- **Test:** `e2e`: `TestRestoreInPlaceDeletesOnlyWhatPoliciesLetItImport`.
