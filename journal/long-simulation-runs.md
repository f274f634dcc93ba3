# Long simulation runs

Failure detection, erasure by keys, the erasure status and the new admission had each passed a few hundred seeds. A run of
20,000 random seeds at commit `35fecad` failed 6, and about 250 seeds of each scenario failed about 40 times. After
the fixes, 20,000 seeds of `8691257` failed 6 in other ways. Three more causes came from short runs of `c0411a7`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A restarted node's status had no pending erasure | It knew no controller leader yet, and used its old map | It asks the leader that its probes find. Without one, a peer's newer map keeps the erasure pending. |
| The status had none while a cache file held the message | The cache's paced writes outlasted the timer | The cache reports how far it has erased |
| The status had none while a split's parent existed | A timer again, which a slow or failing listing outlasts. A larger listing batch in the simulation had only hidden it. | A late search counts as a holder |
| A deadline of 10 s was missed after a split | The split's delay ended 2.2 s into a merge of about 2.5 s | It also waits for that round. Waiting only for the merge failed 2 of 20,000 seeds, because a split discards the delete list. |
| 2 of 10,000 seeds of `f5f33b5` missed it again | A merge made about 75 PUTs in sequence, for 3.4 s. The split also proceeded when the oldest removal changed, although the next was 8 s old. | An erasure overlaps 8 uploads, and the split waits for every due removal. A scenario with many objects failed 24 of 128 seeds before, and none after. |
| A follower lagged for as long as its partition was idle | It was too full to be sent the entry that releases its buffer, and too current for a snapshot | A drained leader withholds nothing |
| An erasure stayed overdue for an hour | A slow clock had dated the delete, and its section had to expire | Sections are relocated after half of the deadline |
| `recover` left a partition without a leader | The survivor judged the quorum by its own, older membership | The newest known one decides |
| A decommissioning took hours | A settings change restored the normal erase interval | One function selects the interval |
| A restored object stayed quarantined | Its sessions had been removed, so no inspection read it | Its own run is inspected |
| A recurring stall caused an election | A longer stall hid a shorter one and then expired | Both are kept |
| The history check needed over 14 GB | It tried every order of concurrent commits with unknown outcomes | A commit that was read has a known index |

Three of these are one mistake: a status that infers from elapsed time what a component could have reported. The WAL's
part of the erasure status is still such a timer.

## Scenarios that failed on some seeds

| Scenario | Failed seeds before | Cause | Fix | After |
| --- | --- | --- | --- | --- |
| `TestNodeWithoutStoreStaysNearItsBufferLimit` | 5 of 100 | When a snapshot lets the appends resume, several partitions send up to 1.6% of the scaled buffer each before the follower's next report. | A lagging follower gets half of its free space per leader and tick, and nothing above 100%, where its queue is dropped. The parts were not measured separately. Resetting the pacing alone had left 10 of 200. | 0 of 300 |
| `TestAdmittedRateIsEvenWithSlowStore` | 8 of 60 | A node lost its leaderships, and the others' estimates needed 10 s to take up its share | The estimate is per led hash range, and a canceled upload is no outage | 4 of 41, all of the next kind |
| | | The test took a partial second before the first upload for the start of throttling. No rate can be known then. Waiting for the first release had not helped, because one can be left over from before the outage. | The test waits for the first upload, and fails if full buffers wait over 10 s for it | 0 of 101 with an outage; 1 of 140 without |
| | | Just below half of the buffer, uploads were unlimited. One node ran 6 and another 3, so their shares changed faster than their estimates. | Uploads are limited for as long as commits are throttled | 0 of 200 |
| `TestFlushSurvivesLostPutResponses` | 6 of 1,000 | The comparison with the bucket makes one call per ancestor, and started again after each failure | It repeats only the failed call | 0 of 2,000 |
| `TestDistantFollowersElectWithoutASplitVote` | 6 of 1,000 | The guess that the bound was too tight was wrong. The stopped leader's last heartbeat arrived after the disconnect, and ended both campaigns. | Heartbeats of that term are ignored for 100 ms | 0 of 4,000 |
| `TestRecoverForcesSurvivorThatMissedMembershipChange` with 3 partitions | 3 of 200 | The survivor also missed a split, and the refusal was right. Eight partitions had only avoided that case. | The test requires the refusal exactly then, and recovers from the bucket | 0 of 3,000 |

## Histories that the checker could not decide

After the erasure fixes, seeds 2457 and 6890 of 10,000 exhausted the history search, which tried every subset of many
concurrent refusals. A short search with those refusals pinned to their return now comes first. It only narrows intervals, so an
order that it finds is valid. Seeds 1 to 10,000 then passed; the slowest, 6365, takes 70 s of CPU.

## Five failures at `f92b458`

Four of 2,880 consecutive seeds failed, and seed 5035 in a separate run.

| Seed | Cause | Change |
| --- | --- | --- |
| 1176 | Idle partitions kept an ancestor's deduplication files, which hold no session ID. The leftmost partition counted them as keys that an erasure waits for. Its searches were slow, so status reported a pending erasure indefinitely. | Such files no longer count for status. Expiring them in idle partitions would cost writes and erase nothing. |
| 2327 | A split was proposed between the two steps of a move. The parent removed the fourth voter before it had applied the split, so the right half needed all three existing replicas, and one of them could not read its witness record. | A split waits until the surplus voter has left |
| 1024 | A decommissioned node restarted and joined as a new node, as documented. The fault then removed that member. | The simulated operator leaves the machine stopped |
| 1991, 5035 | Two slow clocks refused a commit ID, which the history's model did not expect | Recorded as a refusal without effect |

The first change for seed 1176 also let splits ignore those files. Successive splits then came 7 to 11 s apart instead of 28 s,
and `TestErasureOnTimeIsNotReportedOverdueDuringSplits` got a false `erasure_overdue`. The probable cause is that a partition split
before it had reported that it was clean, so its record kept the oldest time. Splits waited for those files until that was
fixed; see [erasure-status.md](erasure-status.md#frequent-splits).

## Three failures in 9,600 seeds at `3c9c5c8`

Seeds 8001701 and 8019725 kept removed bytes in a follower's WAL while it logged failed fetches of index files. The fetches
were a symptom. Both disks had syncs of 50 to 80 ms to the end, and timing each step of the opening of a tree showed two causes.

| Seed | Cause | Change |
| --- | --- | --- |
| 8001701 | The copy to the disk cache preceded the next tree, with a sync per memtable. Each copy had more memtables than the last: 0.2 s grew to 8.4 s. | The copy has a timeout |
| 8019725 | The follower applied entries only as fast as it spilled, and fell 14 s behind. The files of each manifest that it reached were collected, so it released nothing and had to spill everything. | It releases published memtables without a tree, as after a snapshot |
| 8015636 | The disk filled during a first start that had already created files. The fault took only an empty disk for a first start. | The harness records whether a node has started on the disk |

Releasing the memtables after any missing file was rejected, because the file may be lost instead of collected. The release also
needs entries that wait for memory, which a leader never has. Its first version kept the retry delay of 250 ms, and then caught up
no faster than the commits arrived. A disk that cannot store even the index files at the rate of the flushes still misses the deadline.

## A read that did not find its object

A run with real processes had `store_unavailable` with "object not found". The read returns that code only if a committed edit has
replaced the runs of its tree, and `data_loss` otherwise. Deletion waits for the replacement in the bucket, but not for the tree of
the other half of a split or of the next leader. Both cases reproduce with a delayed response of the store. The read spent its eight
attempts on one tree within 420 ms, and now waits for the next tree. The second scenario also showed a new leader that repeated its
predecessor's compaction until the status reported `compaction_failing`.

## Rebuilds of 44 and 61 s with real processes

The first guesses, the dead-node timeout and the backoff of a slow node, were not confirmed: the controller replaced the old node
about a second after its start. The logs of those two runs were lost. Repetitions on a shared, overloaded machine showed two other causes.

- The reported time includes two waits for a status without any problem, one before the fault and one after it. Rebalancing and
  overdue erasures extended them, once for over 80 s while leaders repeated compactions of old trees. The test now logs the reason.
- One rebuild took 35 s with syncs of 23 to 103 ms, against 2 to 10 s earlier. 28 s passed between the snapshots and the first
  promotion, which needs the index files. The test's flush interval gives each partition over 100, and each cost a sync of the
  file and one of the directory. A tree now has one directory sync. The time that this saves was not measured.

## Four failures in 8,400 seeds at `09e1584`

In seed 9002435 a restored object stayed in quarantine for 2 minutes, because that job waited for over 100 merges. They now alternate.

Seeds 9002665, 9004268 and 9007159 missed the erase deadline after all faults had ended. A partition uploads three memtables at once,
and with 4 KiB each that was less than half of the workload. The oldest unflushed write was 9 to 18 s old, and getting older.

| Option | Result |
| --- | --- |
| Throttle commits when a removal waits behind a backlog | Rejected. A slow store would refuse commits that an unreachable one lets the disks buffer. |
| More or larger uploads | Rejected. It moves the limit, and the default memtable is 16,000 times as large. |
| Extend the deadline in the check by the age of the backlog | Rejected. It would excuse a flush that is late for any reason. |
| Let the workload of that phase wait while a leader has a backlog of 32 memtables | Chosen. The check is unchanged, and the load is the most that the store takes. |

A variant in which every seed has a deadline of 10 s, and must erase within 85% of it under load, failed 1 of 500 seeds. A fast clock
had dated a session in the future, so only the leader's own timer made its removal due, and three elections restarted that. A new
leader now starts such an erasure at once. Doing so at any time was rejected: one slow clock would cause a round for every flush.

## One failure in 1,700 runs from seed 2000000

These were 1,020 seeds of the random faults, and 340 each of the step faults and the recovery steps.

In seed 2000015 of the step faults, the controller committed nothing after a disk loss. The harness was wrong: an emulated old binary had proposed a joint
configuration, as no real one does, and the next leader withheld the entry that ends it. Such a process now announces the current version, also after a restart.

Seed 5 of `TestSnapshotDoesNotDiscardLogOfUnappliedSplit` was an error of its script. The balancer moved the leadership to the other follower, after which
the snapshot that the script waits for was never sent. The script now drops transfers in that phase too.

## One failure in 5,000 seeds from 3000000

At `7eec560`, seed 3000635 of `TestRandomFaults` still had `erasure_overdue` for three partitions two minutes after the faults. The reported age
was 61 hours after three minutes of virtual time, because [a split had used a fast clock](bug-split-makes-erasure-falsely-overdue.md).

## Two failures in 5,000 seeds from 4000000

Seeds 4002923 and 4003834 of `TestRandomFaults` [missed an erase deadline of 10 s after a split](bug-split-misses-short-erase-deadline.md).
