# The store calls of a flush

## Problem

200 nodes with 400 partitions made 1,054 store calls a second for 2,000 commits. The target is 250, with no commit unflushed after 20 s.
At one flush per partition and 18 s, that is 11 calls per flush for everything. The lower bound of this format is 3 PUTs, or 67 calls a second.

## The calls, and the promise that each serves

`TestLightLoadHasFewStoreCallsPerPartition` counts them in the simulation, over merges, collections and the expiry of deduplication sections.
The totals are measured. The rows divide the counts by kind of key among their callers.

| Call, per flush | Before | After | Promise |
| --- | --: | --: | --- |
| PUT of the data, the index file and the manifest | 3 | 3 | Delivery to the bucket |
| GET of `cluster.json` before the PUTs, unless one is under 2 s old | 0.8 | 0.7 | A replaced cluster stops writing before a takeover ends |
| GET of it after the manifest | 1 | 1 | A restore includes every commit that a log has released |
| GET of the last publications of the partition and of the cluster, before the edit | 4 | 1 | An older copy of the bucket receives no flush |
| LIST of the new objects | 1 | 1 | The bucket that passed that check has the objects |
| LIST of the manifests, and GET of the newest | 2 | 1 | No leader publishes over a manifest that its log lacks |
| The check for an older copy after the manifest | 4 | 1 | No log is released while the store's URL leads to such a copy |
| GET of the manifest, and PUT of its copy | 2 | 0.15 | `flush` succeeds only with its manifest, and readers notice the loss of that |
| The followers' downloads | 2 | 0 | None |
| Merges, with their checks | 2 | 0.6 | Few runs; no input is deleted before its replacement was read |
| Position records | 0.2 | 0.4 | An old disk is detected. They follow time, not flushes. |
| Collection, scrub and the check of the newest index file | 3 | 0.3 | Erasure; damage is found |
| **All** | **25.0** | **10.1** | |
| Flushes per partition and minute | 6 | 3.3 | |

## What changed

- **A memtable below 1 MiB flushes after 18 s.** Its flush takes under a second. Larger ones keep 10 s, because their flush is spread over 4 s.
  An explicit `--flush-interval` applies to both.
- **One GET proves that the bucket is no older than a publication.** A manifest's key needed a second object, because a rejected attempt can store it in
  an older copy. The index file of a new flush is different: it was found in the current bucket before its edit, and no retry uses its key.
  Any failure, and a publication without a new flush, takes the old check.
  - The partition's own previous file is adjacent to the new objects, so their LIST shows it. One response comes from one bucket, which two calls did not guarantee.
  - After the manifest, the flush's own file is the proof. It is newer than any other publication.
  - The controller passes on the file's key. A node skips its own last publication if it has learned of a later one.
- **The manifest is read back and copied only when something depends on that:** a flush request, a deletion, and every 5 minutes. Until a deletion the previous manifests
  exist, and a restore adds later flushes from their trailers.
- **A leader does not read the manifest that it has just stored** before it replaces it. Another cluster writes the same key only in a race, and then stops at the next one.
- **Followers get files up to 32 KiB from the leader,** and a merge takes the node's own small flushes from memory.
- **A partition with few small flushes collects every 5 minutes,** and the scrub pauses a minute per object, up to an hour.

## What that costs

- A restore from the bucket alone loses up to 19 s of a light partition instead of 11.
- No follower reads a small index file back. Its LIST shows that it exists, and the scrub finds corruption within an hour instead of at once.
- If the store loses both the manifest and the index file of a flush that no caller has requested, the copy no longer shows that. A running leader still does.
- If the store's URL leads to an older copy for only the PUT of such a manifest, the log is released, and the leader's next comparison publishes the manifest again.

## Rejected on paper

| Option | Why not |
| --- | --- |
| One object for a small run's data and index | It saves 1 call of 10. The two have different lifetimes in merges and erasure, and every reader would change. |
| Objects that partitions share | Two partitions have one leader node at this size, so it saves at most half of the PUTs, and each deletion needs both. |
| A counter in `cluster.json` as the proof of a current bucket | A late PUT of it would undo the fence of a restore. |

## Wrong guesses

- Followers first got files up to 256 KiB from the leader. The peak-load scenarios then had a p99 of 110 to 200 ms in each second with a flush, against 24 to 35,
  because those bytes share the leader's processors and connections with the commits.
- The default interval was first 18 s, with large memtables capped at 10 s. That overrode an explicit longer interval.
- GCS and R2 allow one write per second and key, and a client that flushed in a loop got over 100 throttled PUTs in 30 s. The first fix postponed the copy, and let the
  request succeed without it. A manifest that was lost with its index file in that second then went unreported. A request now waits for a copy under one of four keys.
  Readers already listed all keys under `latest/`. A partition so serves four flush requests a second.

## Results

`append` on processes of one shared machine, with the default fake store, whose 1% of errors are retried and counted.

| Cluster | Before | After |
| --- | --- | --- |
| The simulation, calls per second and partition; 250 in all are 0.625 | 2.48 | 0.58 |
| 12 nodes and 48 partitions at 180 commits/s: calls/s in six windows of 72 s | 107 to 148 | 32, 24, 25, 25, 33, 27 |
| Their mean per partition, without the first window | 2.53 | 0.55 |
| 200 nodes and 400 partitions at 2,000 commits/s: calls/s in the first four windows of 18 s | 1,054 at release 0.4.0 | 287, 329, **208**, 512 |
| Oldest unflushed commit, sampled on 12 nodes | 11.0 s | 19.1 s |

Three of the windows on 200 nodes have work that a leader does once: its first publication and collection, and after a minute its first scrub and search for orphans.
The changes were not measured separately, but the table of calls shows each one's share.

### The steady state of 200 nodes

```sh
GOMAXPROCS=2 TMPDIR=/dev/shm CLUSTER_SIZE=200 NODE_CPUS=0-27 STORE_CPUS=28-29 CLIENT_CPUS=30-31 WINDOW_SECONDS=35 \
  OBSERVER=benchmarks/store-calls.sh benchmarks/local.sh --workload append --rate 2000 --duration 390s --verify-share 0.01
```

This is one run of `fad13690` on an otherwise idle VM of 32 AMD EPYC cores, over loopback. The steal time was at most 0.2 cores, and the send delay had a p99 of 0.48 ms.

| End of the window, s | 36 | 73 | 110 | 146 | 183 | 219 | 256 | 292 | 328 | 365 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Calls/s | 254 | 443 | 233 | 199 | 216 | 194 | 216 | 201 | 323 | 251 |

The last eight windows span one period of the work that recurs every 5 minutes, and have a mean of **229 calls/s**, which meets the target of 250. With the start, the mean is 253.
The oldest unflushed commit, sampled on every node about every 2 s, was at most **18.8 s** old. No request failed, and the commit p99 was 4.4 ms. The nodes took 15 cores.
All leaders started together, so their periodic work coincides in the last two windows. The run is too short for the scrub's hourly work and for the larger merges.
