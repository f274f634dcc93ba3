# One stopped partition made healthy ones unavailable through gateways

- **Found by:** the tester of large clusters.
- **Symptom:** 5 of 147 nodes failed every commit to a partition with three running replicas.
- **Cause:** a client's only gateways for a sector were the replicas of one partition.
- **Fix:** each route has the partition's own replicas as `fallback_addresses`, which all SDKs try after the gateways. They get no
  route watches, so a slow gateway adds no connections.
- **Cost:** up to three more addresses per route. SDKs of 0.3.0 ignore them.
- **Test:** `TestGatewayRoutesIncludeEveryReplica`, `TestFallbackAddressesFollowFailedGateways`, `test_gateways.py`,
  `call.test.ts`.
