# A repair alternated between two unreachable destinations

- **Found by:** the tester of the core.
- **Symptom:** A node died while the links between its zone and a leader's were down. The learner alternated between the two other nodes
  of that zone, although the leader reached four spare nodes.
- **Cause:** A redirect excluded only the current destination, and preferred the most zones.
- **Fix:** The controller leader remembers each group's failed destinations until three timeouts after its last redirect. A repair uses
  them last, oldest first, and balancing does not use them. Stalled copies no longer count toward a node's limit of two, with which
  two destinations could block each other's redirects.
- **Cost:** After the link returns, two replicas can share a zone for three more dead node timeouts.
- **Tests:** `TestRepairTriesEveryDestination` in `test/simulation`, and `TestRepairUsesImpairedAndFailedDestinationsLast` and
  `TestBalancingSkipsImpairedAndFailedDestinations` in `internal/controller/placement`.
