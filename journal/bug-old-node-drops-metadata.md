# A node of release 0.2 acknowledges a unary gRPC commit and drops its metadata (open)

- **Found by:** the tester of known limits.
- **Symptom:** the commit succeeds without its metadata, and a list by recency has the order by ID.
- **Cause:** 0.3.0 added these fields to existing unary methods, and a 0.2 node ignores unknown fields.
- **Why only that binary could refuse it:** the request goes from a generated stub to the 0.2 node. If that node leads the partition,
  upgraded nodes receive only a log entry without metadata, which equals that of a plain commit. The SDKs use the `_v2` fields of
  a stream, which such a node refuses.
- **Rejected:** new unary methods. A program that follows the documents of 0.3.0 still calls the old ones on the old node. To refuse
  the fields there on current nodes would break such programs in every cluster.
