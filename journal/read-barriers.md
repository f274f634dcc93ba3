# Reads without a sync

## Problem

A leader must confirm that it still leads before it answers a read. Release 0.4.0 did that with the commit of the next entry, so a busy
partition sent no message for reads. But each read then waited for a sync: with 1 ms per round trip and 2 ms per sync, a tail read
was as slow as a commit, with a p99 of 10 to 12 ms. Reads also failed while the disks of a quorum stalled.

## Design

Every barrier is a ReadIndex round of etcd raft. A follower answers the heartbeat in the same iteration of its event loop, because raft holds
only votes and acknowledgments of entries for the sync. The heartbeat shares the frame of that iteration's appends, for all groups.
Rounds overlap, so a read waits for one round trip and not for the end of the previous round.

| Caller | Also waits until the leader has applied |
| --- | --- |
| A read, stat, list or flush (`ReadBarrier`) | The commit index at the start of the round, and the entries that it proposed when it started to lead |
| A conflict or duplicate, the settings, the comparison with the bucket (`Barrier`) | Everything that it had proposed |

| Option | Result |
| --- | --- |
| A lease | Rejected: no promise may depend on a clock. |
| A confirmation per pair of nodes, outside raft | Not built. It would save about 0.5% of the CPU, which is raft's share of the rounds, but no packet. It needs a new peer message, a second mechanism for mixed releases, and its own copy of every check that drops a Raft message. |
| Only one follower answers at once | Not built. It saves one of six packets per round, but each pause of that follower then sets the tail. |
| **ReadIndex** | Chosen. It replaces the confirmation by entries, so one mechanism remains. |

## Why it is safe

An idle partition has always confirmed reads this way, with the same messages, so peers of 0.4.0 answer them.

- **A newer leader** needs synced votes from a quorum. One of those voters is in the round's quorum, and rejects the old term.
- **A restarted disk, an exclusion or a suspension.** `Group.step` drops heartbeats and their responses under the same conditions as appends.
- **A split.** The right half starts only once the split is committed, which the left half's leader learns first. The read waits for that
  commit index, and then checks the range of the partition.

## What the first version missed

- **A recovered partition proposes its history version when it starts to lead**, and reads relied on waiting for every proposal. They now wait for those first ones.
- **Only a heartbeat without a context permitted the empty append that reveals a lost one.** Under steady reads every heartbeat has a context.
  One response per tick now permits it.
- **raft probes a lagging follower after every heartbeat response.** A follower that the quorum does not need now gets only the heartbeat of each tick.
- **One timeout for all barriers** would never expire for a stalled duplicate while reads complete. Each kind has its own queue.

## Cost

`fleet` at 30,000 commits/s on 3 nodes of 4 cores, on a busy machine with loopback and syncs of 0.5 ms. Each is one run, and the generator's delay made the p99 useless.

| | Commit p50, ms | Tail read p50, ms | CPU per commit, us | Packets | Allocations |
| --- | --- | --- | --- | --- | --- |
| Confirmed by entries | 2.54 | 2.77 | 178 | 4.02 | 61 |
| Confirmed by ReadIndex | 2.51 | 1.78 | 189 | 4.27 | 78 |

The cost is per round, so it falls as the load rises.
