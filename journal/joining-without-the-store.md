# Joining without the store

## Problem

In a cluster of three, a disk that was lost during a store outage left two copies of hours of commits until the store returned.
The bucket was needed at two points, and I knew only the first when I began:

1. A joining node read the ownership records and the bootstrap plan.
2. Its new replicas then ran the rejoin check. That waits for the lost voter, unless the node and a majority have compared their disks
   with their witness records. The existing test of a rebuild passed only because its nodes had all started before the outage.

## Ownership

| Option | Result |
| --- | --- |
| Skip the read after a timeout | A planned node would miss its replicas, a restored cluster's node would report the wrong origin, and a join request from an unrelated cluster would be obeyed |
| Keep the plan on every node | It is as large as all manifests, and needed only by the nodes that it names |
| **A member issues a permit with the origin and the replaced clusters** | Chosen. A node that the map names gets none, and reads the plan as before. |

The joined node is in the state of a member that restarted during the outage, so its guard already blocks every call to an unconfirmed store.

One protection needed a new rule. A restore looks for the old cluster at the addresses in the bucket, and nothing can be recorded
during an outage. Two new addresses could form a quorum that acknowledges commits beside the restored cluster. Admitting only known
addresses would exclude a replaced virtual machine, so the controller admits one unknown address.

## The rejoin check

Treating the missing witness record of a new identity as verified was not enough: after the rolling restart that an outage may need, no
survivor is verified either. The check exists to detect that a replica's own disk is an older copy, and an identity that this boot
created has none. A learner on such a node now omits silent voters. Voters keep the rule that `test/rejoinmodel` searches.

Not solved: a replacement that restarts before its promotion waits for the store, as does an older spare node that restarted during the outage.
