# Callers without a token, or one token's waiting calls, took every HTTP connection

- **Found by** the testers of the request pipeline and of limits.
- **Symptom:** beside 8,192 refused uploads or long polls, the node reset each new connection, also those of `/healthz`.
- **Cause:** every handler kept its connection from being replaced, also while it discarded a refused body. A token's bound on calls was four times the connections.
- **Fix:** only an authenticated request makes an HTTP connection busy, and its bytes do not count as activity. Calls get 7/8 of the connections, and a token 7/8 of what the others leave.
  Above 15/16 of the limit a response closes its connection, because clients with short pauses would otherwise keep all.
- **Cost:** one token has at most 6,272 concurrent HTTP calls per node instead of 8,192. Above 7,680 connections each call pays a handshake.
- **What remains:** a connection is replaced only after 250 ms, so more than 32,000 new ones per second still fill the limit.
- **Rejected:** a pool of the limiter, which gives a token half and would have halved the long polls of a cluster with one token. A second port for probes changes every deployment.
- **Tests:** `TestUploadsWithoutTokenOccupyNoConnection`, `TestWaitingCallsLeaveConnectionsToProbes`.
