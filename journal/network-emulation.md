# Emulating a network, and where the packets go

## Problem

Loopback has a round trip of 21 us, and our VMs have 2 to 4 ms at about 100 us of CPU per packet. Neither resembles
three cloud zones. On the VMs, each of 15 nodes also handled 78% of the TCP segments of each of 5, at a third of the load.

## The delay

| Option | Result |
| --- | --- |
| netem | The kernel lacks it |
| A delay in the nodes' sockets | Not built. It puts test code into the commit path, and TCP would still see a round trip of 21 us. |
| A TCP proxy | Not built. It acknowledges and merges segments itself, so packet counts would be wrong. |
| A TUN device that all loopback traffic is routed through (kept, `benchmarks/networkdelay`) | No code in the product, and every SDK and the handshakes get the delay |

With `--round-trip 1ms`, a TCP echo took at least 1.07 ms and 1.21 at the median, on a busy machine. The relays need idle
cores, and they also do the kernel's receive processing, which a real node pays for itself.

## Packets of a lightly loaded node

`fleet` with 1,000 clients on 5 nodes of 2 cores, with 3 ms added to each round trip and 1 ms to each sync. Each column is
one capture of 5 s on the TUN device: the segments per second of the cluster, divided by 5. The captures hold 97 to 99% of the
kernel's count. The machine was busy, so the runs give no latencies, and that at 6,000/s was overloaded and had timeouts.

| Commits/s per node | 300 | 2,000 | 6,000 | 300 | 2,000 | 2,000 |
| --- | --: | --: | --: | --: | --: | --: |
| Change | | | | No direct acknowledgment | The same | That, and rounds 3 ms apart |
| Requests | 553 | 2,740 | 5,764 | 466 | 2,400 | 2,653 |
| Responses and replica acknowledgments | 1,423 | 8,162 | 7,468 | 490 | 2,388 | 2,611 |
| Pure ACKs of client connections | 1,367 | 7,357 | 7,780 | 463 | 2,464 | 2,619 |
| Pings and other client segments up to 14 bytes | 25 | 24 | 248 | 22 | 27 | 31 |
| Peer frames, with heartbeats and probes | 895 | 1,721 | 1,089 | 954 | 2,157 | 723 |
| Pure ACKs of peers | 252 | 377 | 292 | 263 | 509 | 189 |
| All, with handshakes and the store | 4,573 | 20,436 | 23,122 | 2,745 | 10,005 | 8,900 |

At a third of the load a node has 88% of the segments. **The cause is direct acknowledgment.** A leader turns it off above
3,000 responses/s, so it is on at 2,000 and off at 6,000. It sends up to four segments per commit instead of one. Each of them
also costs a pure ACK, because a connection with a few requests per second has no data for the ACK to share. Without it,
the node has 43% of the segments.

Wrong guess: that replication rounds, which shrink until they use the spare CPU, were the cause. Peer segments do not fall
with the load, but they are a tenth of all at 2,000/s, and pacing them harder saves 11%.

Turning direct acknowledgment off adds a hop, so the choice needs latencies from separate machines, which are not measured yet.
