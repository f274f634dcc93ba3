# Ending many long polls blocked the event loop

- **Found by:** the tester of access control and resource bounds.
- **Symptom:** After 56,000 long polls on one session were canceled, the node stalled for 3 to 5 s and lost its leaderships.
- **Cause:** Each removal scanned all watches of the session.
- **Fix:** They are in a linked list. A shared future would only have moved the scan into `sched.Future`.
- **Cost:** None.
- **Test:** `TestRemovalOfManyWatchesTakesLinearTime`
