# A continued prefix delete reported no skipped session

- **Found by:** the tester of clients.
- **Symptom:** after a skip and an outage, the continuation returned `skipped_count` 0 although a session remained.
- **Cause:** the error's cursor was behind the skipped session, and the counts were discarded.
- **Fix:** in all SDKs, the error's cursor is that of the first page with a skip.
- **Cost:** the continuation lists the remaining sessions of those pages again.
- **Test:** `TestIncompletePrefixDeleteContinuesAtTheFirstSkip`, `test_continuation_counts_earlier_skips`,
  `delete-prefix.test.ts`.
