# A client that pauses in a large upload is disconnected (open)

- **Found by:** The review of changed fault tests. The upload flood of `TestConcurrentLargeCommitsStayWithinTheMemoryCap` has small send
  buffers, because the node had closed its connections as stalled.
- **Symptom:** 20 of 40 concurrent commits of 16 MB pause for 4 s. The node closes all 20 connections, although the others have timeouts of
  5 minutes. The commits have no effect.
- **Cause:** While requests wait for memory, a client that holds some may pause for at most 2 s.
- **Failed attempt:** Without that bound, a client gets half of the time that the most urgent waiting request has left. Clients that never resume
  then block healthy ones for as long, and a test in `stalled_clients_test.go` timed out. The node cannot distinguish the two kinds while they
  pause. A fix would move incomplete bodies out of memory.
- **Test:** The known issue's script. The flood keeps its small buffers: it passed three runs without them, but would then fail whenever the
  machine pauses the test for 2 s.
