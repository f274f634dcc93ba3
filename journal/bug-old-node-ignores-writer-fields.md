# A node of 0.4.0 dropped the writer fields of a unary gRPC call (partly open)

- **Found by:** the tester of the documented caveats.
- **Symptom:** through such a node, a fenced writer replaced acknowledged messages, and `close` and `ttl_ms` had no effect.
- **Cause:** its `Commit` and `Delete` ignore unknown fields. It also forwards requests after a finalized cluster has refused it.
- **Fix:** the methods `CommitV3` and `DeleteV2`, which it answers with `UNIMPLEMENTED`. A finalized cluster with credentials also refuses its
  connections: they have a node's certificate and no `Hello.address`.
- **Still open:** `Commit` and `Delete` with these fields, at an old node of an unfinalized cluster or of one without credentials. The fields are
  gone before any current binary sees the request, and without a certificate the node's `Hello` equals that of the Go SDK of 0.4.0.
- **Cost:** none.
- **Rejected:** refusing the fields in `Commit`, so that no program sends them there. Release 0.5.0 has no other method, so no unary call with an
  epoch would work on all nodes during a rolling upgrade from it. An old node would still accept a program that has not been changed. Refusing
  every `Hello` without an address would lock out the SDKs of 0.4.0.
- **Tests:** `TestFinalizedClusterRefusesRequestsThroughAnOldNode`, `TestVersionedMethodsCommitAndDelete`, and
  `test/knownbugs/old-node-ignores-writer-fields.py` for the open part.
