# One follower inherits all partitions of a failed node

- **Found by:** The fault benchmark on five VMs. One network partition at 30,000 commits/s failed 5,312 requests
  ([saturated-nodes.md](saturated-nodes.md#left)).
- **Symptom:** In the simulation, a leader is paused 50 ms after its appends to one follower have stopped, and the other follower's work
  costs 20% more. That one won all four elections and led eight partitions. 2 of 15 seeds failed up to 44 calls, each of which stands for ten.
- **Causes:**
  1. The longer log wins regardless of the order of succession, and the same follower has it in every partition. The balancer corrected
     that only after the next reports, at most two partitions at a time.
  2. A replica whose election timer expired in the same iteration of the event loop as its vote campaigned for the next term, because the
     vote extends the timer only at the end of that iteration. It deposed the winner, and the partition had no leader for 0.9 s.
  3. A node that was slow for 1.7 s stays marked for a minute, and received one leadership per 2.5 s while the others had backlogs. One
     of those was then marked as slow too, and the p99 was still 1.55 times the healthy one 8 s after the faults.
- **Fix:** A winner that is not the planned successor transfers the leadership to it, if that has caught up and reported within three
  ticks. It does so once per failure, so two nodes with different maps cannot alternate. No campaign starts while a new term is
  unprocessed. A slow node that is not saturated receives leaderships without a delay from a node that has a backlog.
- **Tests:** `TestLaggingFollowerAtPeakLoadInheritsItsShare` (0 of 42 seeds fail), `TestTimeoutInTheIterationOfAVoteStartsNoCampaign`
  and `TestSettlingNodeReceivesOnlyToRelieveABacklog`. The check of the p99 after a disturbance no longer drops the calls of arrival bursts.
  `TestStarvedNodesCommitAndRecover` runs every node for a fifth of the time. It did not reproduce the recovery of 2 minutes in [audit.md](audit.md).
- **Gains:** The transfer alone lowered the mean number of calls above 1 s from 226 to 97 in 12 seeds. The balancer's change lowered the
  worst ratio of the p99s from 1.55 to 1.28 in 18 seeds. The benchmark on VMs was not repeated.
- **Cost:** A second change of leader in those partitions. Commits without a fault are unaffected.
- **Failed attempt:** No rise of a node's penalty while it has more than the median load. It prevented cause 3, but nearly doubled the calls above 1 s.
