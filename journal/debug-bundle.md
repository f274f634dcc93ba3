# The busiest sessions in a debug bundle

## Problem

Metrics show which token is busy, but not which session, and a hot session limits its partition. Finding it must not slow a commit.

## Options

| Option | Cost | Result |
| --- | --- | --- |
| A permanent heavy-hitter sketch | A hash and a shared write per request. It keeps the IDs of erased sessions in memory. | Not built |
| Scanning the memtables on demand | None per commit, but the event loop would walk every session. It sees no read, no refusal and no token. | Not built |
| A sample, only while a bundle is collected | One load of a nil pointer per request | Chosen |

A fixed sampling rate is either noisy at 10 requests/s or large at a million. So the stride starts at 1 and doubles after each 8,192 samples, and a sample
counts as its stride. Every estimate is unbiased, and a million small requests leave fewer than 60,000 entries. A request gets one more chance per 4 KiB,
because five commits of 1 MiB among 500,000 small ones would otherwise be missed.

`BenchmarkRecordRequest`, on a shared AMD EPYC, three runs each:

| Recording one request | Time |
| --- | --- |
| With the check, outside a bundle | 41 to 46 ns |
| During a bundle | 55 to 66 ns |

The CPU profile's signals and one pause for the goroutine profile also fall into those seconds. Their effect on the p99 was not measured.

## Content

The bundle is collected over gRPC, because the HTTP profiles accept no client certificate, and a pod has only that. It has only profiles of code locations: the
full goroutine dump prints the arguments of calls. Logs name sessions by hash, but the summary has their IDs, because an operator cannot act on a hash.
