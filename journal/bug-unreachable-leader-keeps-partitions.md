# A node whose port is blocked keeps its leaderships

- **Found by:** the tester of membership changes.
- **Symptom:** a firewall dropped all packets to one node's port. A third of the commits failed for about 30 s, with a healthy status.
- **Cause:** its peers wrote to the connections that it had dialed, so it kept its quorum. Their own connections were idle, and did not fail.
- **Fix:** a node sends an empty frame every second on a dialed replication connection that carries none of its messages. That connection
  fails after 2 s without an acknowledgment, and closes the shared one.
- **Test:** `TestDialedConnectionIsProbedWhileMessagesUseAnother`.
- **Cost:** 8 bytes per second for each pair of peers. A firewall that refuses only new connections is not detected.
- **Rejected:** TCP keepalives of 1 s. They are not retransmitted within the timeout of 2 s, so one lost packet could start an election.
