# A backlog with short timeouts starved a client with a long timeout

- **Found by:** The tester of the server. It was a regression of [the admission by expiry](bug-kill-beside-saturated-node-fails-commits.md).
- **Symptom:** Beside 800 concurrent commits with a timeout of 4 s and a latency of 1.7 s, a commit with a timeout of 30 s took 5.3 to 6.0 s. By the code, one without `timeout_ms` could wait for 45 minutes.
- **Cause:** The request that expires first took every turn after a quarter of its timeout. At a constant concurrency there is always such a request.
- **Fix:** The oldest request takes every second turn, unless it has waited for a quarter of its own timeout too, so that the order of expiry soon reaches it.
  That alone left the commit waiting for 1.8 s, as long as the backlog, against 0.18 s before the regression. So a client with less than a quarter of an
  equal part of the waiting requests also keeps its round-robin turn. The commit now takes 0.19 s.
- **Failed attempt:** Giving those turns to the oldest request unconditionally failed 1 of 81 seeds of `TestKillBesideSaturatedNodeAtPeakLoadRecovers`.
- **Tests:** `TestBacklogWithShortTimeoutsDoesNotStarveLongTimeout` and `TestQuietClientKeepsItsTurnBesideUrgentBacklog`.
- **Cost:** In such a backlog a client above that quarter can wait as long as the others.
