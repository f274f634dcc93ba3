# Canceled long polls stopped other tokens' watches

- **Found by:** the tester of access control and resource bounds.
- **Symptom:** After one token had canceled 36,000 long polls through a follower, those of others were refused for a minute.
- **Cause:** The leader never learned of a cancellation, and charged all forwarded requests to the token `node`.
- **Fix:** The Go SDK, with which nodes forward, sends `canceled_ids`. A forwarded query names its token.
- **Cost:** Two new protocol fields, which a leader of 0.3.0 ignores.
- **Test:** `TestCanceledLongPollReleasesCapacityAtTheLeader`, `TestForwardedLongPollTakesTheCapacityOfItsToken`
