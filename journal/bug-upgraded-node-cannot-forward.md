# Upgraded nodes could not forward to leaders of the first release

- **Found by:** the tester of upgrades.
- **Symptom:** on the upgraded node, 21 of 30 HTTP commits and reads failed, as did every list.
- **Cause:** nodes forward with the Go SDK, which speaks only the framed protocol. The first release serves only gRPC.
- **Fix:** after a failed handshake, the node relays the frames to a gRPC stream. It does so only while the cluster's format version
  is 0, and only to a node that names no cluster ID, because a stream would bypass the check of that ID.
- **Cost:** one more encoding per batch during that upgrade. SDKs and gateways get no fallback: they need `preceding_commit_ids`,
  which the first release ignores.
- **Tests:** `TestCommitIsForwardedToLeaderOfFirstRelease`, `TestNoFallbackToNodeThatChecksClusterIDs`.
