# A node's return ended its overdue erasure too early

- **Found by:** the tester of transfers and status.
- **Symptom:** Status had no problem once a stopped node had started, while its WAL still had the overdue message.
- **Cause:** The map's record counted as overdue only while the node was silent or lagging.
- **Fix:** A record that became overdue in that state stays overdue until it is cleared. A new controller leader assumes so
  of every record that is older than the deadline.
- **Cost:** Status exits with 2 for a quarter of the deadline after such a return.
- **Test:** `TestErasureStaysOverdueAfterNodeReturns`.
