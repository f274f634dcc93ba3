# No flush beside a full voter

## Problem

With one node down and one disk full, a partition can commit nothing, and so cannot flush. Release 0.4.0 let such a leader upload its uncommitted log
and commit it by a snapshot ([design](bug-lagging-full-voter-blocks-drain.md); `b9f5e58` has the code). The voter discarded acknowledged
commits one PUT before their manifest existed, so every reader of disks and buckets needed a special case. Seven later bugs came from that, in the
feed, `extract`, `recover`, the restore and `flush`. One [still lost commits](bug-restore-misses-snapshot-of-stopped-voter.md), and
[three cases](bug-full-voter-blocks-drain.md) stayed blocked anyway. The leader also forged raft's snapshots and heartbeats.

## Decision

No replica discards an entry before its manifest is published, and nothing commits by a snapshot. The simulation checks the checkpoint of
every replica that sends a message against the PUTs that the bucket has received (`test/simulation/checkpoints.go`). An acknowledgment again needs
two synced disks, without an exception.

| Option | Result |
| --- | --- |
| Keep the flush, and store a marker that makes a restore retain the objects | Not built. It is one more special case, with its own collection. |
| Publish the committed prefix without an edit in the log | Not built. Two leaders could publish different manifests under one name. |
| Refuse commits when any voter is full, so that none lags | Not built. One small disk would stop a healthy cluster in every store outage. |
| **Delete the flush; refuse commits and name the remedy** | Chosen |

Reads use raft's own ReadIndex, which needs only heartbeats, but also a committed entry of the leader's term. The heartbeats and the scan of the
uncommitted log that let a new leader read are deleted.

## Cost in availability

- The partition neither commits nor flushes until the disk has space or the third node returns. Its backlog can be on one live disk meanwhile.
  The space does not return by itself, because the blocked partitions hold it.
- If the missing node was the leader, reads stop too.
- After a restart of either running node, free space no longer suffices: the partition waits for the third node or for `recover`.
- The disk stays full for longer, so the flush records of other partitions use more of the WAL's reserve. With a sixteenth of the real reserve, the
  simulation exhausted it, and those partitions stopped too until the disk had space. `TestBlockedLeaderServesReadsAndResumes` uses the real size.

On real processes, with one disk of 48 MiB, a backlog of 80 MB and one node killed, all six partitions were blocked. The bucket had none of
802 acknowledged commits, and 17 of 41 sampled sessions were readable. Once the disk was enlarged, a flush finished within 2 s.

## What remains of the mechanism

A disk of 0.4.0 can hold such a snapshot, which may be the only reference to acknowledged commits. A leader and `recover` therefore still publish it,
and `extract` still reads it. `test/simulation/unpublishedsnapshot_test.go` writes such a disk. A voter without a leader no longer publishes.

A follower ignores the snapshot of a blocked 0.4.0 leader, which then waits like a current one. It does accept the ordinary checkpoint of a
leader that has installed one, because that is committed, and an idle partition never replaces it.

Both cases ran once on real processes. A current voter installed no snapshot from six blocked leaders of 0.4.0. A cluster of 0.4.0 was killed after its
voter's first snapshot and before any publication, and then upgraded. In both runs, all of about 800 acknowledged commits were readable and reached the bucket.
