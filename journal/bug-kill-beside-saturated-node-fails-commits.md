# A kill beside a saturated node fails commits (open)

- **Found by:** The review of changed fault tests. `TestKillBesideSaturatedNodeAtPeakLoadRecovers` ignores failures in its first 5 s.
- **Symptom:** At 30,000 commits/s on 5 simulated nodes, a node is killed while one of its followers has half of its CPU. 5 of 120 seeds fail
  3 to 12 of 71,000 calls, whose timeout is 2 s. Nothing is lost.
- **Cause:** The balancer has just emptied the saturated node, so three nodes carry the whole load, which is about their capacity. One of them
  is the only other replica of the killed node's partitions, and leads seven to nine. Their elections need the saturated node's vote, and take
  0.3 to 0.9 s. Calls that have already waited there, or at the saturated leader, then expire in that node's backlog.
- **Test:** That test with `-known-bugs`, which the known issue's script runs with 120 seeds.

| Attempt | Seeds that fail | Most failed calls |
| --- | --- | --: |
| None | 3 of 60 | 30 |
| [The transfer to the planned successor, and faster relief of a backlog](bug-one-follower-wins-all-elections.md) (kept) | 2 of 82 | 8 |
| Also no campaign in the iteration of a vote (kept) | 5 of 120 | 12 |
| Also: appends of the killed leader are ignored after the disconnect, like its heartbeats, and a saturated node receives leaderships without a delay | 4 of 120 | 10 |

The last attempt was dropped, because the gain is within the noise, and the delay prevents [a cycle that VMs showed](saturated-nodes.md#100-vms-of-2-cores).
