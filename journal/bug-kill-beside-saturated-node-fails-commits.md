# A kill beside a saturated node failed commits

- **Found by:** The review of changed fault tests. `TestKillBesideSaturatedNodeAtPeakLoadRecovers` ignored failures in its first 5 s.
- **Symptom:** At 30,000 commits/s on 5 simulated nodes, a node is killed while one of its followers has half of its CPU. 9 of 120 seeds failed
  4 to 43 of 71,000 calls, whose timeout is 2 s. Nothing was lost.
- **Cause:** Three nodes carry the whole load for a few seconds, and one has a backlog of over 1 s. Calls that had already waited for an election,
  or at the saturated leader, joined the end of that backlog, and expired behind calls with more time left. Round-robin turns also served new
  calls while old ones expired.
- **Fix:** A partition admits the request that expires first instead of the oldest one. Once that has waited for a quarter of its timeout, it takes
  the round-robin turns too, [except from an older request with a long timeout](bug-short-timeouts-starve-quiet-client.md). A client's requests keep their order. After a period with refusals the earlier order applies, because otherwise a flood with short
  timeouts would displace quiet clients and those with long timeouts.
- **Cost:** A second heap for requests that wait. A quiet client can wait as long as the others in a long backlog that refuses nothing.
- **Tests:** That test now permits no failure. `TestUrgentRequestOvertakesOnlyOtherClients` and `TestShortTimeoutsDoNotDisplaceLongOnesInALastingExcess`.

| Attempt | Seeds that fail | Most failed calls |
| --- | --- | --: |
| None | 3 of 60 | 30 |
| [The transfer to the planned successor, and faster relief of a backlog](bug-one-follower-wins-all-elections.md) (kept) | 2 of 82 | 8 |
| Also no campaign in the iteration of a vote (kept) | 5 of 120, and 9 of 120 in a later build | 12 and 43 |
| Appends of the killed leader are ignored after the disconnect, and a saturated node receives leaderships without a delay (dropped) | 4 of 120 | 10 |
| The earliest expiry instead of the oldest request (kept) | 1 of 120 | 1 |
| Also no round-robin turn beside an urgent request (kept) | 0 of 240 | 0 |

The dropped attempt's gain is within the noise, and the delay prevents [a cycle that VMs showed](saturated-nodes.md#100-vms-of-2-cores).

**Open:** In a later build, 3 of about 200 seeds fail, both with and without [the turns for an older request](bug-short-timeouts-starve-quiet-client.md).
Two fail 37 to 107 of 71,000 calls. In the third, the saturated node inherits all 4 partitions. The cause is unknown.
