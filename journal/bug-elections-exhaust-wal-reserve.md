# Elections exhaust the WAL's reserve (open)

- **Found by** `TestBlockedFlushSurvivesCrash` with a reserve of 128 KiB, a sixteenth of the default. Real nodes did not show it in 100 restarts,
  nor in 846 changes of leader.
- **Cause.** Each synced vote takes a block of a full disk's reserve, and in a store outage no flush releases a segment.
- **Effect.** The node's WAL waits for free space, also after the outage. A partition whose quorum needs that node neither commits nor flushes
  until the third node returns or the disk has space. No commit is lost.
- **Test.** The script runs that test with the small reserve, which fails 1 of 60 seeds. A scenario with 40 restarts showed it in
  every seed at first, but in few after later changes. `TestBacklogDrainsAfterManyElectionsBesideFullVoter` now requires its drain.
- **Failed attempt.** Delaying batches by 20 ms, so that votes share blocks, did not help. A larger reserve only takes more elections.
  A bound needs votes that are overwritten in place, which is a new WAL format and was not built.
