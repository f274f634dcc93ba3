# An upgraded feed refused the true `--last-batch`

- **Found by:** the tester of the operator's tools.
- **Symptom:** with a cursor of release 0.4.0 that an erasure had overtaken, every run demanded a new start.
- **Cause:** that release records no closed batch, so its last one looked unfinished.
- **Fix:** a session set with the cursor identity of 0.4.0 counts as closed, as it did in that release.
- **Limit:** release 0.5.0 drops that field when it opens the set, so a set that it has already refused stays refused.
- **Test:** `TestCursorOfRelease04DeliversAnErasedDelete`.
