# Clients with a short timeout never left a gateway that could not reach the leader

- **Found by:** the tester of the SDKs.
- **Symptom:** up to 30 of 96 writers with a 1 s timeout never succeeded again.
- **Cause:** the gateway searched for a leader for 1 s, and waited 3 s for a handshake, so the client timed out first.
- **Fix:** the search includes handshakes, and ends at half of the timeout at the latest.
- **Cost:** during an election, a call with a timeout below 2 s moves to another gateway sooner.
- **Test:** `TestLeaderSearchEndsAtHalfOfTheTimeout`.
