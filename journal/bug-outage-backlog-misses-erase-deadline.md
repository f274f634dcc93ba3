# The backlog of a store outage delays erasure past the deadline (open)

- **Found by:** the developer of the erasure fixes, who reproduced it with real processes.
- **Symptom:** an outage leaves a backlog of 80 MB, and the store returns with 1 MB/s. A session that is deleted then is still in an export of the bucket
  after the deadline of 30 s. Without the bandwidth limit, the deadline is met.
- **Cause:** a partition flushes in log order, so a removal reaches the bucket only after all earlier commits.
- **Attempts:** none, for lack of time. A fix needs to publish removals out of log order, and has not been shown to be impossible.
  The [throttling for a slow store](bug-slow-store-misses-erase-deadline.md) does not reduce an existing backlog.
- **Test:** `test/knownbugs/known/outage-backlog-misses-erase-deadline.py`.
