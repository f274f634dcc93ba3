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

## Three races of the failover

In a later build, 3 of 240 seeds failed. Their traces showed three rare races, which no order of admission covers.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The elections took up to 1 s, and 107 calls failed | An append of the killed leader reached the saturated follower 140 ms after the disconnect, so raft followed that leader again. A second disconnect in the same iteration was compared with the replica's outdated copy of the leader ID, and ignored. The follower then ignored vote requests for 450 ms. | A disconnect is compared with raft's own leader ID | `TestDisconnectInTheIterationOfALateMessageStartsAnElection` |
| The saturated node won all 4 elections | Appends that arrived after the disconnect ended the other follower's campaigns | Like heartbeats, appends of that term are ignored for 100 ms after the disconnect | `TestAppendIsStaleOnlyShortlyAfterADisconnect` |
| Partitions changed their leader up to 7 times in 2.5 s, and 42 calls failed | The winner reported itself as the leader during its transfer to the planned successor. The controller made it the target, so the successor transferred back, and the delayed reports repeated that. | A winner reports that it leads only once that transfer has failed or is ruled out | `TestSuccessorDoesNotTransferBackToInterimLeader` |

- **Open:** Those three seeds pass, but 1 of 480 (seed 450) still has 14 refusals. Its elections are timely. The other follower then has a backlog
  for over 2 s, in which the saturated node receives no leadership. That matches the delay of the dropped attempt above.
- **Cost:** A follower whose connection to a live leader is reset takes no append for 100 ms. The controller learns of a winner later if its
  successor does not answer (3 ticks) or the transfer fails (4 more). The winner serves as before.
- **Failed attempts:** Comparing an append with the current term also ignored the new leader for 100 ms. The 480 seeds ran with
  that version, and 122 of them were repeated with the final one, with the same results. Extending the 100 ms by the last round trip to the leader. The append of the first race was still 11 ms too late.
