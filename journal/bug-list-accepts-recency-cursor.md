# A list by ID accepted a cursor of the order by recency

- **Found by:** the tester of leads.
- **Symptom:** a second request without `order` and `prefix` gave 12 entries for 8 of 16 sessions.
- **Cause:** a cursor was a bare sort key. One by recency is a valid session ID, and a hexadecimal session ID is a valid key by recency.
- **Fix:** a cursor by recency starts with U+0001, which no session ID contains. Without it, a list by recency accepts only a key
  that starts with `7ff`, as those of 0.3.0 do. Nodes omit the marker until all are upgraded.
- **Cost:** an SDK of 0.3.0 refuses the new cursor. A cursor of 0.3.0, or a session ID of exactly that form, stays ambiguous.
- **Rejected:** marking only the ambiguous cursors by ID. In an upgrade, one of 4,096 pages of hexadecimal IDs would fail.
- **Tests:** `TestListRefusesCursorOfAnotherOrder`, `TestRecentCursorHasMarkerOnlyAfterTheUpgrade`, and one in each other SDK.
