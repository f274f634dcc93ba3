# A second region without a copy step

## Problem

A cloud replicates a bucket late, and in any order. A restore used the newest manifest, and refused if one object was missing. With `--allow-missing-data`, one missing index file
made all 100 old sessions of a test unreadable, although an intact manifest was there. The alternative, a backup, first copies every byte.

## Choice

`--last-complete` tries each partition's manifests from the newest on: those under `manifests/`, the copy under `latest/`, and those in [history records](history-window.md). It lists the partition's objects once,
and reads each run's object table once, so a further candidate normally costs no call. It then applies the complete flushes after that manifest from their trailers.

| Option | Result |
| --- | --- |
| Only `manifests/` | They stay for about a minute, so a longer lag, or a DELETE that overtakes a PUT, leaves none that is complete. |
| Also the history | The model test found a partition without any manifest: it had been idle, its history had expired, and the DELETE of its only manifest overtook the record. An idle partition now keeps a base record. |
| Without later flushes | The same overtaking loses a whole collection interval. With them, the loss is bounded by the lag, also across splits. |
| No limit on the age | A replica without deletes has every old state, so one lost object could select erased data. The search ends one erase deadline before the newest manifest. |

A restore was slow after a backlog, because it read each unpublished flush, listed the partition for it, and then read it again, one after another. It now reads 16 at a time and lists once.
The simulation had slowed its workload during a long restore for that reason, and no longer does.

No cluster can fence one that uses another bucket. The existing rule suffices once the first region answers: a `cluster.json` with a higher generation stops it.

## Measurements

`go run ./benchmarks/regionloss` delays each PUT and DELETE by its own random time, and stops the nodes and the replication at one instant. The old nodes are then silent.

The load was 5,000 commits/s on 20,000 sessions. Both fake stores had their default latency and errors. All processes shared one machine of 32 cores with other work, at a load average
of 40 to 500, and each had `GOMAXPROCS=2`. The data directories were on tmpfs.

| Stored sessions | Longest lag | Age of the oldest lost commit | Ready after the start of the new nodes |
| --- | --- | --- | --- |
| 100,000 | 15 s | 21.7 s | 26.2 s |
| 10 million | 15 s | 23.6 s | 35.3 s |
| 10 million | 15 s | 21.8 s | 37.8 s |
| 10 million | 90 s | 80.2 s | 33.8 s |

Each restored session had a prefix of its acknowledged commits, and 2,000 old sessions were read and written within another second. About 26 s do not depend on the size. They include the probes
of the silent nodes and the wait for an answer through the store, and were not divided further.
