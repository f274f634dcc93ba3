# Many clients on many nodes

## Problem

Every client connected to every leader. With 1,000 nodes that is up to 3,000 sockets per client, above the usual limit of open
files, and a client with 6 commits/s pays a handshake for most commits of its first minutes. And 100 VMs held only
about 60,000 commits/s from 1,000 clients. [docs/performance.md](../docs/performance.md) has the method and the final figures. Those below are
single runs of 10 s of `fleet` with 1,000 clients, as p50/p99 in ms.

## Designs for bounded connections

Only the last was built.

| Design | Why not |
| --- | --- |
| One home node forwards everything | Each node then connects to all others. |
| A tunnel per leader inside a few connections | The client keeps state per leader, and three SDKs need a second kind of failover. |
| A map with one wide range per gateway | One partition without a quorum would park the whole range, and a list would visit it sequentially. |
| **The real ranges, with the gateways' addresses** | The SDKs add one random number to their handshake, and their failover works unchanged. |

A gateway forwards even requests for its own partitions, through loopback. They are at most 5% above 128 nodes, and so no
`NOT_LEADER` reveals a real route. This handicaps gateways in the comparison on 5 nodes, where they are 40%.

The hope that forwarding would batch was wrong, as arithmetic shows: at 300,000 commits/s on 100 nodes, a pair of nodes in
one sector carries 150 per second. So gateways only add packets: 37% more TCP segments per VM at 100 nodes, and twice the p99. They
tie at 1,000 nodes, where they replace handshakes. The threshold of 128 nodes keeps a client below 400 sockets, and is not a
measured crossover.

## Why 100 nodes collapsed at 100,000 commits/s

The median stayed at 10 ms, while a few partitions stalled for 8 s. The metrics of all nodes showed three amplifiers.

| Amplifier | Evidence | Change | Result |
| --- | --- | --- | --- |
| | | None, without direct acknowledgments | 9.9/5,833, 11,566 errors |
| Probes | A follower got 5,500 per second, for a partition with 1,000 commits/s | Intervals double up to 500 ms, and refreshes back off | 11/failed, 19,842 errors |
| Retries | A leader refused 12,000 attempts/s and accepted 1,400. A budget of a tenth of a client's requests is ten times one node's share. | Also a retry hint of 5 ms per node, which the Go SDK's first retry now honors | 8.6/137 and 8.5/131, no errors |
| Leaderships of slow nodes | 23 of 100 nodes were marked slow, and about as many led two partitions | Also no detection of slow nodes (not kept) | 8.3/49, no errors |

The wrong guess was that the probes alone explained it. The last two rows are from other VMs than the first two, with larger load
VMs, so the hint's gain is not isolated. `73c4f65` collapsed at 50,000/s on those.

At 150,000/s there were 255,763 errors with the detection and 23,422 without. Near saturation, moving a leadership thus seems to harm.
The controller would have to know whether the receiving node has the CPU for it, and that was not built.

The hint has a price: a refused commit waits half a second. With 15 batching clients at 300,000/s the p99 was 1,024, where `d9fdea6`,
which has no concurrency limit, had 62 to 137 per second on other VMs. The cause was not isolated.

300,000/s from 1,000 clients is beyond these VMs. At 1,000 commits/s a node has about 9,000 packets/s, and its VM spends about 100 us
on each outside the node. The three client packets of each of 3,600 requests/s would take more than one of the 2 cores, and twice that in
a burst. The attempt acknowledged 163,000/s.

## Direct acknowledgments

| Nodes | Commits/s | With | Without |
| --- | --- | --- | --- |
| 5 | 3,000 | 4.5/25, 4.6/22 | 5.6/21, 5.1/20 |
| 10 | 1,000; 3,000; 6,000 | 6.6/33; 5.8/22; 6.7/28 | 8.6/26; 6.5/25; 6.1/26 |
| 30 | 15,000 | 7.3/34 | 7.6/26 |
| 100 | 100,000 | 15, 26,913 errors | 9.9, 11,566 errors |

They add 30 to 50% to a VM's TCP segments. The Go SDK now omits them above 16 nodes.

## No gain

| Attempt | Result |
| --- | --- |
| 6 (the default), 3 or 2 Go processors on 2 cores; 10 nodes, 8,000/s | p99 32 and 31; 33 and 30; 31 and 32. The default used the least CPU, 43% against 46%. |
| 5 (the default), 2 or 1 on 1 core; 5 nodes, 1,500/s | p99 177 and 252; 220 and 6,783; 831 and 126. The VMs were up to 94% busy, the nodes 26%. |
| Paced rounds from 300 submissions/s on; also twice as far apart; 10 nodes | At 8,000/s: 8.2/38 by default, 9.1/38 and 10.8/39. At 14,000/s: p99 91, 160 and 75. |
| 1,000 nodes on 100 VMs of 2 cores, before the two changes above | Saturated at 10,000/s from 5,000 clients: 26,796 errors, 821 store writes/s, and `status` took 4 s. |
