# One SDK call through a gateway was applied twice

- **Found by:** the tester of the erasure and clock fixes. No release had the bug.
- **Symptom:** a gateway lost the response to an applied commit, and its retry reached the leader after the deduplication window. The call succeeded, and the
  session had two copies of the message.
- **Cause:** [a fix for wrong clocks](bug-repeated-time-refuses-generated-ids.md) made each SDK treat `is_expired` on its first attempt as proof of no effect,
  and repeat the write with another commit ID. One attempt of an SDK can be several attempts of a gateway.
- **Fix:** that change is reverted in all three SDKs. Every attempt of a call has the same commit ID, and `is_expired` ends the call.
- **Rejected:** counting the age of the second ID from the first send of the original. The client's monotonic clock omits a suspension, and its wall clock may
  stop or be set back too. A node detects that only on the old connection, so an attempt on a new one would be applied again.
- **Cost:** wrong clocks fail SDK writes with generated IDs again, as in 0.3.0.
- **Test:** `sdkconformance`, for all three SDKs: "a delayed refusal of an applied commit is not retried" and "an immediate refusal of the time in a generated
  commit ID is not retried". Python: `test_unknown_outcome_has_commit_id`.
