# The seeded simulation

## Problem

Killing real processes keeps the page cache, runs in real time and does not repeat. It cannot test torn
or reordered writes, and a failure that needs five coinciding faults is seen once and lost.

## Choices

**Coroutines instead of state machines or `testing/synctest`.** Rewriting flush, compaction and the
controller as callbacks would have made the product worse. `synctest` has virtual time, but the Go
scheduler still orders the goroutines, so a seed would not replay. `simsched` runs each task as an
`iter.Pull` coroutine and draws the next one from the seed. Neither alternative was built.

**Cancellation is polled.** Package `context` reports a cancellation only on a new goroutine. The
scheduler reads `ctx.Err()` of each waiter before time advances, and at random steps in between.

**A killed task is unwound only after the simulation.** Unwinding it at once would run deferred calls,
such as closing the WAL, that SIGKILL never runs.

**Raft's election timer is not used.** etcd raft draws it from `crypto/rand`. Followers never tick, and
the replication package times elections with the runtime's random numbers.

**Markers instead of hooks.** Each message starts with a unique 14-byte marker. A wrapper around the
simulated disk notes the markers that were written and then synced, and each acknowledgment is compared
with it. The same markers find removed messages in files and objects. No product code knows of either
check. It catches "acknowledge before the sync" without any crash.

**A subset of fault kinds per seed.** With every kind active the cluster is mostly down, and the workload
tests little. Each seed enables 20%, 40% or all of the 22 kinds, and draws its own sizes and intervals.

## Bugs found

| Symptom | Cause | Frequency |
| --- | --- | --- |
| Export failed with "corrupt data" after a split | A merge of middle runs drops the other half's sessions. The iterator still resolved their extents in the inherited runs, and found gaps. Compaction uses the same iterator. | 5 of 150 seeds |
| A panic after `EIO` during replay | raft panics if it cannot read a committed entry. The event loop now reports the log's failure. | 2 of 200 |
| No leader, forever | Two restarted replicas had adopted term 7 and dropped votes for it. The third had the only current log and was in term 6. A pre-vote raises no term, so it never learned of term 7. The model has no pre-vote and missed this. | 1 of 3,000 |
| One lost disk left a new partition without a quorum | A replica that skipped the split entry through a snapshot never created the right half, which then had two replicas. It now creates that replica empty, once. | 3 of 3,000 |
| A node with a full disk stopped at a split | A follower that had not yet opened the last flush copied its whole buffer into the right half. The fork now starts from the published manifest. | 1 of 10 seeds of a scenario |
| Removed bytes outlived a 20 s erase deadline | Each split or change of leader restarted the maintainer's delays, and the controller split every 3 s. The first steps now come early, deletes and the search for orphans are separate tasks, and a search fetches each manifest once. | 1 of 10,000 |

None of them gave a wrong answer or lost data.

The last fix is partial. Its scenario first split every 2 s. No combination of the changes passed all seeds
at that rate: a split clears the delete list, and with a slow store one search and one delete do not fit
between two splits. Deleting before searching only starved the search instead. The scenario now splits
every 3 s, as the controller does. There the old code fails on the first seed and the new code passes 15 of 15.

## Mistakes in the simulation itself

- A backup that was taken during a "full disk" fault kept the small capacity, so the restored node could never
  catch up. That also shows a real limit: a retired WAL on a full disk blocks the rebuild.
- Compression can cut a marker, and the following bytes were read as another marker.
- The erasure check once found a removed marker in a cache file, although no write of that process had
  contained it. The probable cause is a live marker that ended at a slot boundary and was completed by the
  next slot. Markers now have a checksum.
- A node was destroyed before the controller had registered it, so it could not be decommissioned.
- The bit flip scenario passed for the disk cache although no cache file existed. It now fails without a file.
- The tombstone scenario missed the planted bug, because the controller split the partition after 10 s and the
  deleted session's half received no more flushes.
- The flag for logs was first `-trace`, which `go test` takes for itself.

Seed 621 once reported a commit that was acknowledged with one synced copy. A backup had been taken between a write and its
stalled sync. After the rollback to it, recovery synced that record and the replica acknowledged it, but the recorder had
forgotten the write. A backup now carries its unsynced markers, which still count only after a sync of their file.

## Planted bugs

`scripts/planted-bugs`. The seed is that of the first failure among 200 that run in parallel.

| Bug | Caught by a scenario | Caught by random faults |
| --- | --- | --- |
| Acknowledge before the sync | Synced copies | Seed 4, synced copies |
| Acknowledge with one copy | Synced copies | Seed 9, synced copies |
| Release the buffer before publication | Export | Seed 11, export |
| Drop a tombstone | Promise 7 | Seed 48, promise 7 |
| Skip deduplication | Two results for one commit ID | Seed 2, the same |
| Read without confirming leadership | Promise 4 | Seed 9, promise 4 |
| Vote from an empty disk | Service without a quorum of intact disks | Seed 6, but only through a false retirement |
| Vote below the floor | Liveness | Not caught in 200 seeds |
| Ignore the bucket's witness record | Service without a quorum of intact disks | Seed 178, promise 5 |

Random faults reach the rejoin rules rarely: a rollback must coincide with a lagging third replica and a
restart of the witnesses. The scenarios and the model check carry that part.

## Long runs

| Revision | Seeds | Result |
| --- | --- | --- |
| 96a1914 | 1 to 10,000 | 25.3 million operations in 129 hours of virtual time, 79 minutes of CPU. One failure: the erase deadline above. |
| e63c4de, with that fix and the fork from the published manifest | 10,001 to 11,000 | One failure: the marker in a cache file above. |
| a4caf0a | 1 to 10,000 | Three failures of the checks. Two searches reached the step limit; the one that was repeated with a higher limit found a valid order. One erasure check found an object whose PUT had arrived 1.7 s earlier, 14 s late. A PUT can be later than the whole deadline, so such an object's deadline now starts at its arrival. |
| 6a2e876 | 1 to 10,000 | 25.3 million operations in 129 hours of virtual time. No failure. |

On real processes at e63c4de, `qcommit chaos --duration 10m --rate 500` ran with seeds 11, 12 and 13 on 3, 5
and 4 nodes: 923,000 load commits and 520,000 recorded operations, without a violation.

## Cost

1,000 seeds took 485 s of user CPU, for 2.6 million operations and 13 hours of virtual time. The profile is
flat: the event loop has 27% and allocation 22%, so no optimization was tried.
