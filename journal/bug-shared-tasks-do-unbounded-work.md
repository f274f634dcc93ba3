# The tasks that admit and complete requests did unbounded work

- **Found by** the testers of the request pipeline and of limits.

| Symptom | Cause |
| --- | --- |
| Commits of 3 KiB that decode to 16 MiB made another token's lists take 1 s | The dispatcher decompressed them, 64 per round |
| They made another token's forwarded commits take 1.2 s | The leader's receiver decompressed them, in the order of the shared connection |
| 50,000 subscriptions of one busy session delayed other sessions' acknowledgments by 5 s | The task that completes all writes ran the fan-out |

- **Fix for commits:** one above 64 KiB, encoded or decoded, is validated on a task of its session, after a turn in a fair pool with one unit per core. The connection's later writes to that session queue behind it.
- **Fix for pushes:** the completing task visits at most 4,096 subscriptions per round. The remainder and all later events go to a task, in order. Once one backlog has taken two million visits,
  the topics that cause further ones lose their subscriptions, and their clients read. The bound counts work, not time, so a pause of the node ends nothing.
- **Cost:** one token validates large commits on at most half of the cores. The header of each payload is parsed twice. Neither was benchmarked.
- **What remains:** the pushes of other sessions wait behind one backlog, and a new subscription waits for the hub's mutex during one entry.
- **Rejected:** charging the decoded size, which bounds the queue but leaves the work on the shared tasks. A connection per token, of which a node has no bound.
  A task for every push, which would add a wake-up to each commit and separate pushes from the responses that share their packets.
- **Tests:** `TestLargeCommitIsValidatedOnItsOwnTaskInOrder`, `TestLargeFanOutLeavesTheCallingTaskAndKeepsOrder`, `TestBacklogEndsOnlyTheSubscriptionsThatCauseIt`.
