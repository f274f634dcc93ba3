# The backlog of a store outage delays erasure past the deadline (open)

- **Found by:** the developer of the erasure fixes, who reproduced it with real processes.
- **Symptom:** an outage leaves a backlog of 80 MB, and the store returns with 1 MB/s. A session that is deleted then is still in an export of the bucket
  after the deadline of 30 s. Without the bandwidth limit, the deadline is met.
- **Cause:** a partition flushes in log order, so a removal reaches the bucket only after all earlier commits.
- **Attempts:** none, for lack of time. A fix needs to publish removals out of log order, and has not been shown to be impossible.
  The [throttling for a slow store](bug-slow-store-misses-erase-deadline.md) does not reduce an existing backlog.
- **Test:** `test/knownbugs/known/outage-backlog-misses-erase-deadline.py`.

## Seed 7091 of `TestRandomFaults` at `5d3164b8`

The seed shows this bug, and the check is right. The store was down for most of the run, and left one partition 2 MB in 176 memtables, 29 s old.
Three parallel uploads, limited by latency, drained 160 KB/s. A removal of second 23 was flushed at about second 51, and the check's deadline of 10 s had begun at second 41.5.

| Option | Why it was not taken |
| --- | --- |
| Throttle commits after an outage | The removal waits only for earlier commits |
| More than three parallel uploads of small memtables | It would pass the seed, whose memtables have 4 KiB, and change nothing for those of the default size |
| Start the check once the backlog has drained | It would hide the bug, and any slower drain |

To recognize it in another seed: a long outage precedes the check, and the removal's time is before the outage's end.
