# A delete during a controller outage was never recorded

- **Found by:** the tester of upgrades and status.
- **Symptom:** No pending erasure, while a stopped node's WAL had the message.
- **Cause:** Only a controller leader recorded holders, and only while a node still reported the removal.
- **Fix:** A node reports a removal as unrecorded until a leader replies that every holder has a committed record. A new
  leader that finds one records it for all nodes. Marking every silent node at each election was rejected: it reports
  erasures that nobody requested.
- **Cost:** An erasure stays pending during a controller outage, and for at least 5 s after it has left the bucket.
- **Test:** `TestDeleteDuringControllerOutageIsRecordedForStoppedNode`.
