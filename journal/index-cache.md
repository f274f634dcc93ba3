# Index page cache and flush cost

## Problem

The first commit of a new session tests the Bloom filter of every run, on the event loop. Memory must not
grow with the stored sessions, so filters and blocks are paged through a bounded cache.

`go test ./internal/tree -run '^$' -bench StoredSessions`: one partition, 20 runs, 64 MiB of cache, index
files on tmpfs. Three runs of each version, side by side on 12 cores of an AMD EPYC that were shared with
other work (load average above 60), so only large ratios mean anything.

| `GetHead`, µs | Direct-mapped | CLOCK |
| --- | --- | --- |
| 1 million stored, new session | 1.1 to 1.4 | 1.4 to 1.6 |
| 1 million stored, 60,000 hot sessions | 1.9 to 2.8 | 2.3 to 3.5 |
| 20 million stored, new session | 33 to 38 | 2.7 to 3.2 |
| 20 million stored, 60,000 hot sessions | 12 to 18 | 3.9 to 4.8 |
| 20 million stored, uniform | 30 to 37 | 17 to 24 |

The first version was direct-mapped (commit 908e86c), on the guess that a miss served by the operating
system costs little. But 40 MB of filters in 64 MiB of slots collide about half the time, and a lookup
reads 20 of them. CLOCK with a hash map is slightly slower while everything fits, and 12 times faster at
20 million.

With a full cache, the live heap was 94 MiB at 1 million sessions and 99 MiB at 20 million, including the
benchmark's own data. Merging all 20 million in one job peaked at 182 MiB, against 110 MiB for 1 million,
and ran at 550,000 sessions/s unpaced (measured with the direct-mapped cache). 40 MB of the difference is the
output's filter, which is the one structure that grows with a partition: 2 bytes per session.

## Flush

`-bench WriteRun` flushes 100,000 commits of 600 bytes in 105 to 127 ms. The profile gave 27% to sorting
the deduplication records. A counting pass over the key prefix followed by tiny sorts of indexes gave 104
to 110 ms against 107 to 127 ms, which is within the noise. The time moved into the key comparisons and the
loop over the records, probably cache misses of the indirect access. It was dropped.
