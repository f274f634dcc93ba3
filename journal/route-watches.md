# How clients learn of a new leader

## The problem

The SDKs of 51fb73e pinged a node after 60 ms of silence, and probed all three replicas with linearizable reads after 120 or 200 ms.
A slow node therefore received more work than a fast one, and after a failover at peak load the survivors stayed saturated. A retry
budget and shedding then failed calls that had most of their timeout left. The three SDKs also had three variants of these rules.

A scripted leader that held 100 commits for 45 s and answered pings made the old Go SDK send 126 further requests. Four commits
across three planned transfers took 16 requests. They now take 7.

## Options

Only the last was built. The others were rejected on paper.

| Option | Objection |
| --- | --- |
| Keep the probes, with longer intervals | The interval is also the failover time. Any value is too short for a slow node or too long for a failed one. |
| A new leader announces itself on all client connections, and routes carry the Raft term | After a kill the clients already know, yet the winner would send a packet to each of 1,000 or more connections, at about 100 us each on the VMs, just as it takes over. A gateway leads none of its clients' partitions, so it has no term to announce. Terms restart at a restore. Nodes would have to tell an election from a transfer. A client that does not know the winner's address hears nothing. |
| A long poll for a node's version of its leaderships | The first poll on a connection is always answered, so a slow leader costs three packets per client and follower instead of one. |
| **A standing watch per partition, sent when an attempt is 100 ms old, and answered once by a node that leads** | It is one frame more than nothing. It repeats only after its answer or a new connection. |

No term is needed. A deposed leader that answers a watch costs one redirect, or one more watch while it is isolated.

## Wrong guesses

- **Backoff per call is enough without a leader.** It multiplies the offered load by the number of retries in a timeout. A partition
  now backs off as a whole, and is tried by one request.
- **Watch again at each backoff.** A leader that fails every request answers each watch at once, which ends the backoff. Only the
  first backoff of a series adds watches, and only a response ends the series.
- **A connection whose attempts have moved can stay open.** With a dropped connection, the next request to the returned node waited
  3 s for the ping timeout. TCP's retransmission backoff would do the same after a network partition. It is now closed.
- **Holding queued writes makes every redirect of a transfer name the new leader.** One seed of the first eleven had 8 redirects without a
  leader: requests that the old leader had already started were refused as it stepped down. They now name the replica that has its vote.
- **Only retries need an age.** A first attempt can be delayed in the network until its successful retry has left the deduplication
  window. Every write with the caller's ID now carries its connection's age too, from which the node derives the time in transit.
  Storing the call's start time in the deduplication record would need no durations at all, but a new log and bucket format.

## Results

Longest commit in ms, with failed commits in parentheses. 9 nodes in 3 zones on loopback, 40 Go clients, 1,200 commits/s, timeouts
of 2 s. Each figure is one run on a shared machine, so this checks the timers and says nothing about peak load.

| SDK, nodes | Routing | Kill | Pause | Node sends nothing to its peers | Zone killed | Zone paused |
| --- | --- | --: | --: | --: | --: | --: |
| New, new | Direct | 33 | 152 | 152 | 18 | 172 |
| New, new | Gateways | 9 | 230 | 176 | 30 | 283 |
| 51fb73e, new | Direct | 18 | 157 | 158 | 45 | 163 |
| 51fb73e, new | Gateways | 9 | 244 | 176 | 16 | 274 |
| New, 51fb73e | Direct | 31 | 1,057 | 429 | 434 | 1,055 |
| New, 51fb73e | Gateways | 9 | 317 | 154 | 135 | 2,025 (123) |

Watches are as fast as the probes were. Old nodes answer none, so the nodes should be upgraded before the SDKs.
