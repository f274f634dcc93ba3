# A single page by recency omitted live sessions

- **Found by:** the tester of unconfirmed leads.
- **Symptom:** 187 of 689 lists without a cursor lacked a session.
- **Cause:** a page took several rounds if a partition exceeded its share, and a changing session moved before the rounds' cursor.
- **Fix:** all SDKs repeat such a round from the page's start, with the whole limit for each partition.
- **Cost:** one larger round for skewed IDs.
- **Test:** `TestPageByRecencyIsOneRound`, `test_page_by_recency_has_sessions_that_change_meanwhile`, `call.test.ts`.
