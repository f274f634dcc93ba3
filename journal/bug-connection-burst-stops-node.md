# A burst of connections made a node exit

- **Found by:** the tester of access control and resource bounds.
- **Symptom:** Connections without credentials that sent one byte each ended a node within 12 s: "too many open files".
- **Cause:** No limit counted a socket between its first byte and its entry into the connection pool, or during a peer handshake.
- **Fix:** `portshare` counts a connection until another limit does, or it is closed or an authenticated peer. At the bound it
  stops accepting, evicts the oldest one and waits for its descriptor. A failed open of a WAL file stays fatal: a retry could skip
  a directory sync.
- **Cost:** A pending connection can be evicted after 50 ms once 1/32 of the file limit is pending, instead of 1/16.
- **Test:** `TestConnectionsStayBoundedAfterTheirFirstByte`
