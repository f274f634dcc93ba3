# The cost of idle connections and watches

## Problem

15,000 idle TLS connections occupied 429 MiB of a node at `51fb73e`, and 2,000 clients with one idle watch each cost three nodes 0.3 to 0.6 cores.
All figures below are single runs on a shared VM with a load average of 30 to 300, which inflates processor times.

## Memory

| Build | Resident memory of the node; it starts at 43 to 47 MiB |
| --- | --- |
| `d85a9e7` | 796, 609, 596 MiB |
| An idle node collects after a growth of 25%, and does not prefault | 219, 221 MiB; 281 after 14 s of 150 commits/s |

The live heap is 150 MB in both. Of its 10 KB per connection, 7 belong to `crypto/tls`: 3.7 are two buffers that keep the size of the
ClientHello, and 2 the AES-GCM keys. The rest of the memory was the heap policy, which took the garbage of the handshakes for a commit load.
A busy node still lets its heap grow to its limit, whatever the number of connections.

## Processor time

| Build | Cores of three nodes, with 2,000 watches; the three ran at once |
| --- | --- |
| `d85a9e7` | 0.38 |
| An idle selector stays registered with the Go runtime. Kept. | 0.39 |
| Also, a long poll pings after a quarter of its wait (5 s) instead of 1.5 s. Rejected. | 0.32 |

I had guessed that the 1,333 pings/s were nearly the whole cost. With fewer pings alone, the cost *rose*, from 0.39 and 0.40 to 0.51 and 0.50.
The selector then counted as idle, and each of its waits added its epoll instance to the runtime's. The kernel checks such a nesting by visiting every
connection, which took 46% of the node's time. The fix matters for light traffic beside many connections: 150 commits/s beside 15,000 idle ones cost
1.07 cores at `d85a9e7`, and 0.48 with this and the day's other changes.

Fewer pings then save a sixth, and a watch would notice a dropped connection after 10 s instead of 3. The rest is spread over wake-ups: 28% is the Go
runtime's monitor thread, 18% its scheduler, and 27% the event loop, which confirms the leader for 100 renewed long polls per second.
