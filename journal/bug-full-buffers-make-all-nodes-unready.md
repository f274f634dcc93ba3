# Full buffers made all nodes unready

- **Found by:** the tester of known limits.
- **Symptom:** In a long store outage every `/readyz` failed, so a load balancer had no node for reads and deletes.
- **Cause:** A node judged its fill without regard to the others.
- **Fix:** A full buffer makes a node unready only while another voter of one of its groups has space.
- **Cost:** A rolling restart no longer pauses when all buffers are full.
- **Test:** `TestNodesStayReadyWhileAllBuffersAreFull`. `TestNodeWithFullBufferIsNotReady` required the old behavior, and now fills one
  node.
