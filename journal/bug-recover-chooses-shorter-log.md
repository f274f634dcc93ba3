# `recover` destroyed commits that a surviving voter held

- **Found by** the tester of the project's history.
- **Symptom:** two of four voters survived a move. `recover` continued from the lagging one, and the other deleted its replica.
- **Cause:** the command and each node chose the first surviving voter, without comparing logs.
- **Fix:** the command alone chooses, by last term and index. As in Raft's vote rule, that log has every committed entry of the others.
  It refuses while a node that may hold a replica is neither answering nor named as lost.
- **Cost:** nodes of release 0.3 report no last term, so they must be upgraded before they can be survivors in a mixed cluster.
- **Test:** `TestRecoverContinuesFromNewestLog`.
- **The original script** no longer reaches its trigger: its move proposes no promotion while the follower is down.
