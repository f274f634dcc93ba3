# Expiry of sessions with a TTL

## Problem

A session with `ttl_ms` must be deleted that long after its last commit, never earlier, whatever the clocks do. TTLs range from a second to years, and a
cluster can have millions of them. A stream of 400,000 commits/s can have a TTL on every session, so a commit must not pay for a timer.

## Options

| Option | Result |
| --- | --- |
| Hide a session in reads once its time has passed, and delete it later | Rejected. Each read, list, watch and evaluation would compare clocks, and a session that one leader has hidden could return under the next. |
| A timer or heap entry per session on the leader | Rejected. Each commit would update it, memory would grow with the sessions, and an election would need a scan anyway. |
| The retention's scan, with a time per session | Rejected alone. It sees only flushed sessions and runs hourly, so a TTL of 2 s would end after 10 s to an hour. A run with one due session would be scanned again for each. |
| A second table in each run, sorted by deadline | Rejected for now. It makes a scan proportional to its result, but merges, repairs, splits and erasures would all have to handle it. |
| One number per run and memtable, and a bounded queue per source | Chosen |

Each run and memtable knows its earliest deadline, which costs a commit one comparison. When that has passed, the leader scans the source once, and keeps its next
1,024 to 32,768 deadlines. A run is therefore scanned at most 64 times in its life, up to 2 million heads, and once per 32,768 beyond that. The expiry is an ordinary delete with
`expected_version`, so reads, watches, the feed and erasure need no code for it.

## Never early

The wall clock only selects candidates. A delete also needs one of two proofs in monotonic time.

| Proof | Covers | Late by |
| --- | --- | --- |
| Pairs of the last applied version and the monotonic time, 8 per second for the last 4 minutes of writes | Every commit, from the start of the leader's term | At most 125 ms |
| The manifest's clock samples, as for the [retention](../docs/settings.md#expiration), plus the time since the manifest was applied | Flushed commits, across elections and restarts | The time between a commit and its flush |

The second alone was the first plan. It cannot expire an unflushed commit, and so nothing at all with a long flush interval. The first alone would start again
at each election, and a TTL of 30 days would never end in a cluster that is upgraded every week.

200,000 sessions whose TTLs ended within 3.6 s were deleted at about 2,300 per second in each of 6 partitions. The pauses between batches and passes set that rate.

## Limits

- A commit that a fast clock has dated is selected that much later. The simulation found a delay of 5 minutes.
- A memtable that is spilled during a store outage is not scanned, so its sessions expire after their flush.
- After a forward jump of all clocks or a restore, a run's queue can fill with candidates that have no proof yet. Sessions behind them in the same run wait too. Other runs and memtables do not.
- `--allow-missing-data` drops the TTL of an uncertain session, because the lost head may have removed it.
- A restored cluster applies the flushed TTL [a day after its start](bug-restore-applies-removed-ttl.md), or one TTL if that is longer.
