# Readiness

## Problem

`/readyz` checked that each local group had a leader. An empty node has no groups, so it was ready after 0.3 s, and
replacing each disk in turn lost 1,857 of 4,480 acknowledged commits.

Kubernetes uses one probe for two decisions: whether the next pod may go down, and whether this pod gets requests.

| Definition | Next node safe? | Load balancer with one dead node |
| --- | --- | --- |
| All groups of the cluster have three live voters | Yes | Empty |
| The node is a voter of every group that targets it | No: a replacement at another address has no target for a minute | Loses every node that receives a replica |
| A new node waits once for the first definition. Afterwards only groups that depend on it count. | Yes | Keeps all healthy nodes |

Only the third was built. The joining state is in the cluster map, so it survives a restart during the rebuild, and
the leader evaluates it from the reports that it already has. Probing all nodes from each new one would open a million
connections when 1,000 join.

## Details that matter

- A voter counts as live only if it has reported since the registration. After a power loss its last report stays
  valid for 3 s, which is longer than a join.
- Promotion of the new replica is not enough. With four voters, two of them lost, a group has no quorum. So the old voter
  must be gone from every replica's applied membership.
- A heartbeat carries no commit index beyond the follower's own log, so a follower cannot see its lag. Before it becomes
  ready, a node asks the leaders for their last index. A ready node sends nothing.
- A successful check counts for 3 s. Otherwise the election after one failure would make all nodes unready together.

## Trade-off

Full buffers make all nodes unready in a long store outage, although deletes and reads of buffered data still work. A
rollout should stop then, because the disks hold the only copies. SDKs connect to nodes directly and are not affected.
