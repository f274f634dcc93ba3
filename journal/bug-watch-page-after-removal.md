# A watch returned messages long after their delete

- **Found by** a tester of the documented caveats.
- **Cause:** each SDK delivered its queued pushes before the end of their subscription, however long the consumer was busy.
- **Fix:** a call for the next page that starts after the end drops the queue and reads from the watch's position. A delete ends the subscription, so only the end's time in transit remains.
  A node no longer ends the subscription of a closed session, or every watcher that is one page behind at the close would read again.
- **Cost:** a watcher that is behind when its session is deleted gets a changed history instead of the last pages.
- **Rejected:** a grace period for queued pages, which would be one more threshold. An end with a reason would not help, because a delete can follow an end for any other reason.
- **First version:** the node's own queue of a blocked event stream was still sent, which a tester showed on real processes. It now passes the same check.
- **Limit:** the end counts only once the client has read it from its socket. A consumer that blocks its event loop, or pauses an event stream, later gets what the network has buffered.
- **Tests:** `TestWatchDropsQueuedPagesOfDeletedSession`, and its counterparts in `test_watch.py` and `watch.test.ts`. The conformance scenario of truncations now also accepts the two results of a dropped queue.
