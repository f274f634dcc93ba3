# A node of release 0.2 acknowledges a unary gRPC commit and drops its metadata (open)

- **Found by:** the tester of known limits.
- **Symptom:** the commit succeeds without its metadata, and a list by recency has the order by ID.
- **Cause:** 0.3.0 added these fields to existing unary methods, and a 0.2 node ignores unknown fields.
- **Why only that binary could refuse it:** the request goes from a generated stub to the 0.2 node. If that node leads the partition,
  upgraded nodes receive only a log entry without metadata, which equals that of a plain commit. The SDKs use the `_v2` fields of
  a stream, which such a node refuses.
- **Rejected:** new unary methods. A program that follows the documents of 0.3.0 still calls the old ones on the old node. To refuse
  the fields there on current nodes would break such programs in every cluster.
- **Attempt on the leader:** an upgraded leader could refuse the commit if a 0.2 follower forwarded the unknown field. It does not: its client
  copies the known fields into a new request. After such a commit, all three data directories had the message and none had the metadata.
- **Without any current node:** three nodes of 0.2 also acknowledge it, so no change to the current nodes can remove the bug. Refusing
  every commit that a 0.2 node receives would only stop the rolling upgrade.
