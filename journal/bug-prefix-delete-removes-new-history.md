# A prefix delete removed histories written after its start

- **Found by:** the tester of known limits.
- **Symptom:** 5 to 13 of 600 histories that were replaced during a request were deleted.
- **Cause:** the node compared a listed version with the start, and then deleted unconditionally.
- **Fix:** each delete has `expected_version` and `ignores_appends`, so the leader refuses it after a truncation or recreation.
  After a conflict the node compares the session with the start again. A leader of 0.3.0 ignores the new field and requires the
  exact version, which is safe.
- **Cost:** under such a leader, a continuously written session can need several attempts.
- **Test:** `TestHistoryReplacedAfterTheListRemains`, `TestDelayedAttemptOfPrefixDeleteKeepsRecreatedSession`.
