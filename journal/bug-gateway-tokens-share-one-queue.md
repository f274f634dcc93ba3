# A gateway's further tokens shared one queue

- **Found by:** The review of the documented limits.
- **Symptom:** At a leader, the writes of a gateway's ninth and later tokens waited in one queue, so one token's flood delayed the others.
- **Cause:** Only a connection named its token for that queue, and a gateway has separate connections for eight.
- **Fix:** On the shared connections each write names its token, as queries already did, and the leader selects the queue by that name.
- **Cost:** A few bytes and allocations per such write. A leader of 0.3.0 ignores the name.
- **Test:** `TestTokensThatShareAForwarderHaveTheirOwnQueues`. It fails if either the gateway or the forwarder omits the name.
