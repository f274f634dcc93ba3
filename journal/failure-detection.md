# Failure detection

A paused or partitioned leader stalled commits for 520 to 1,240 ms, and the goal was 300. The timeout of 450 ms could not
simply shrink: heartbeats are 100 ms apart, and a loaded machine stalls a process for as long.

## What changed

The parts were not measured separately on VMs.

| Change | Why |
| --- | --- |
| Any frame of the leader's node counts, and one is sent at least every 60 ms | Under load it costs no packet. An idle node and an old binary announce no keepalives, and keep the old timeouts. |
| The timeout is 175 ms, or twice the longest recent stall | The election, the probe and the backlog need the rest of 300 ms. A noisy machine falls back toward 450 ms. |
| Time in which the follower's own loop was late is no silence | A stall of the whole machine must not cause an election. |
| A pre-vote that arrives before the recipient's timeout is kept | raft ignores it, and the retry came 25 to 50 ms later. |
| Of two equal pre-candidates, the lower ID wins | With a round trip above the 25 ms between campaigns, both became candidates. That costs 250 to 500 ms. |
| The follower with faster syncs goes first, but only in every second election | After the loss of a zone, the nodes that won two elections saturated. |
| A read waits for a running election | One probe per replica replaces polling every 5 ms by every client, also for released SDKs. |

## Result

Longest commit in ms under `remnant` at 30,000 commits/s. The last column is from other VMs.

| Fault | One machine: `73c4f65` | `da46061` | 5 VMs: `73c4f65` | Before the concurrency limit | `da46061` |
| --- | --- | --- | --- | --- | --- |
| SIGKILL | 83 | 168, 239 | At most 159 | 121 | 204 |
| Pause | 620, 600 | 241, 247, 731 | 652 | 232 | 329 |
| Partition | | | 600 | 236 | 476 |
| Partition from the peers only | | | 950 | | 317 |
| Power loss | | | 619 | 483 | 384 |

- In the logs that were read, every election after a silence ended within 230 ms. The run with 731 ms had 1,099 overload
  refusals, so the concurrency limit probably takes the resent commits for overload.
- After a SIGKILL the election took 3 to 43 ms. In the run with 239 ms, the sockets of the killed process closed only after 154 ms.
- Two clusters, one of each build, shared two busy cores with their load generators at idle priority for 18 minutes. Commits
  took up to 787 ms, and neither had an election. On VMs there was one without a fault, after a node was silent for 360 ms.

## Wrong guesses

- The first SDK version moved only calls older than 200 ms. A leader that had lost its followers, but not its clients, stalled
  commits for 459 ms although the election took 190: the last calls sent to it waited their own 200 ms.
- Fixed SDK timeouts of 60 and 120 ms add a ping and three probes to *every* commit of a client that is overloaded or far away.
  With a leader that took 250 ms, 10 of 10 commits were probed. They now follow the slowest recent ping.

## Not tried

A phi-accrual detector estimates the tail from a distribution. Stalls of a VM are rare and far outside the distribution of
the frame intervals, so the recent maximum was used instead.
