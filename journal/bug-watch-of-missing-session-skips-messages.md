# A watch of a missing session skipped trimmed messages

- **Found by:** the tester of the SDKs.
- **Symptom:** all three SDKs delivered messages 1 and 2 of a new session, and reported nothing about message 0.
- **Cause:** `not_found` recorded no position, and the check for trims needed one.
- **Fix:** a missing session is the position with `rewrite_version` 0 and `next_index` 0, which only a page at index 0 continues.
  A session that is created and deleted between two polls still goes unnoticed.
- **Cost:** release 0.3.0 refuses the cursor of that position.
- **Test:** `TestMissingSessionContinuesOnlyAtIndexZero`, `test_watch_of_a_missing_session_detects_a_trim`, `watch.test.ts`.
