# A TypeScript writer's `close` never settled after a failure at a full buffer

- **Found by:** the tester of the clients.
- **Symptom:** `close` and `flush` stayed pending if they were called in the tick of the failure.
- **Cause:** they queued behind calls that the failure had already resumed.
- **Fix:** no call starts to wait after a failure. A `flush` that is canceled in that queue now has an unknown outcome, like any other
  canceled `flush`.
- **Cost:** none.
- **Tests:** "fails a close that follows the failure before the waiting calls have resumed".
