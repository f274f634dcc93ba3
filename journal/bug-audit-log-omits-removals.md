# audit-log-omits-removals

**Found by** the review of the documented limits. `truncate_from: 0` or a trim destroyed a session's messages without an audit record,
although a delete had one.

**Cause.** A request's report distinguished only deletes from other requests.

**Fix.** `getRemoval` classifies every write, for all three protocols and gateways. The new records are `truncation` and `trim`.

**Test.** `TestAuditLogHasTruncationsAndTrims`.

**Cost.** One log record for each such commit. They share the audit log's queue with deletes.

**A related lead is no bug.** Through an SDK, a token with a prefix can flush any partition. The documented right already includes that:
a flush of one session flushes its partition, the session need not exist, and every prefix has IDs with hashes in every partition.
