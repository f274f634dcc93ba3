# A Go client moved to an unrelated cluster during `Connect`

- **Found by:** the tester of clients.
- **Symptom:** with one foreign endpoint, 9 of 40 clients did not find their acknowledged commit.
- **Cause:** two concurrent fetches checked their maps against no cluster, and the second map counted as a restore.
- **Fix:** a foreign map is discarded if the client was bound during its fetch.
- **Cost:** none.
- **Test:** `TestOverlappingConnectKeepsTheBoundCluster`.
