# Years of data

## Problem

A 30-minute run keeps up, but four costs grew with the stored history: erasure rewrote 16 MiB per deleted session, a split
rewrote its partition, searches held every key, and a rebuild waited for the whole index. `BenchmarkYear` was written
first (docs/benchmarks.md has its scaling). The baseline is commit `9ab2f33`.

Scaling only the number of sessions does not work: a day then fills less than one object, and an erasure looks cheap. So
the bytes of a session, an extent and an object shrink together, which preserves 20 sessions per object.

## Erasure

Days 331 to 360, with 1% of the sessions deleted per day (2.9 million removals). Without removals, the flushes and merges
upload 6.4 TB a day. All three designs are still scenarios of the benchmark.

| Design | Uploads (TB/day) | Extra per removal | PUTs of full objects/s | Cold GETs | Bucket, for 205 TB live |
| --- | --- | --- | --- | --- | --- |
| Rewrite objects of 16 MiB | 54.2 | 16 MB | 38 | 1.7 | 205 TB |
| Rewrite objects of 1 MiB | 8.9 | 0.84 MB | 93 | 2.8 | 206 TB |
| **Destroy keys; copy an object below 40% live** | 7.7 | 0.42 MB | 5.4 | 1.1 | 295 TB |

Small objects did better than expected on bytes, partly because frequent merges with the oldest run replace the second
tier's rewrite. They miss the store's call budget at any age. Keys cost space instead: 58 USD a day here, against 38 USD of
PUTs for small objects. With a threshold of 50%, the copies could equal the flushes; it was not measured.

| Decision | Alternative | Reason |
| --- | --- | --- |
| Only merges encrypt | Encrypt at the commit or the flush | A flushed object lives 3 minutes, and has one small extent per session. The commit path, the WAL and flush edits stay as they were. |
| Random keys in the session entry | A key store, or derived keys | The index is already erased, replicated, scrubbed and restored. A derived key cannot be destroyed. |
| A key per MiB | Per extent, or per session | 16 bytes per extent would double the index. With one key per session, a trim copies the whole session. |
| Counter mode around the existing checksum | GCM | Lengths and offsets stay, and a read still fetches single extents. The key is beside the data, so a tag proves nothing more. 6.2 GB/s per core (`BenchmarkKeyStream`). |

Storing adjacent extents as differences more than paid for the keys: 155 bytes per session instead of 205.

The searches for removed messages would have passed on any ciphertext. They now know what each key decrypts, and fail if a
key and its ciphertext both exist anywhere.

Damage needed two rules. A job that copies one segment and finds it damaged must not quarantine the object, whose other
extents it has not copied. And a damaged extent keeps its key, so a shared object must be deleted after all, which needs
the other descendants to copy their parts.

## Bounded jobs

With keys, a split only rewrites the index: 0.2 TB instead of 750 for the benchmark's split on day 340. Splitting by size
would still multiply the flushes, so it was removed, and runs stop growing instead.

| Division of old data | Result |
| --- | --- |
| By hash or ID | One filter per lookup, but every object is listed by many runs, and retention touches all of them. Not built. |
| **By age** | An object has one run, and an erasure rewrites only the runs that it concerns. A new session reads about 25 filters after a year, now in parallel. |

What failed:

- Purging all older runs for one run with removals at a time is quadratic after a backlog. The model test missed its
  deadline. An erasure now marks its newest run, and purges each older one once.
- A purge can empty the oldest run. A split then rewrote the next one, whose entries still referred to it, and the coverage
  check stopped compaction for good (1 of 60 seeds).
- Each job waited for the next flush's manifest, and 30 tiny runs do not fit into a deadline of 10 s even without that wait
  (5 of 150 seeds). With too little time per run, an erasure now merges everything, as before.
- A listing batch of 8 keys made one search take 9 s in the simulation, longer than the status allows after a split
  (1 of 300 seeds). The simulation used 64 for a while, and uses 8 again, with which 600 seeds pass. Production uses a million.

## Splits during an erasure

Before this work, 1 of 600 seeds missed a deadline of 10 s across two splits. The leftmost half needs about ten sequential
store calls to delete its parent, and its own split cancels them. A scenario that keeps splitting that half failed 2 of 40
seeds. Deleting without the edit would be faster, but the edit's publication is what proves that no restore has replaced
the cluster. So the split waits instead.

## Rebuilds

A learner was promoted only with its whole index. By the code, at 26 GB per partition its buffer fills first, and each
snapshot restarts the partial downloads. Reading a file from the bucket already existed for full disks, so a new replica
starts that way.

## Not built: 32 bytes of local disk per session

A commit needs a session's head. A local table of heads under a 96-bit hash would take about 26 bytes with its filter, and
the object table 3. It can be a further optional section of a full run, so version 2 does not prevent it. Its costs:

- The replicas would no longer have copies of the session table, which now holds the keys. It needs a second copy in the
  bucket, and the index is what an erasure uploads: about 1.3 MB per removal at 0.1% a day (computed).
- A cold read gains up to three sequential GETs, unless the interior blocks become a local section.
- `list`, `stat`, retention and the scrub would depend on the store.

The index rewrite is also the remaining cost that follows the history. Index files whose parts can be replaced singly
would reduce it only below about one removal per part and round.

## A more faithful benchmark

The figures above come from sessions of 4 flushes and at most 6 full runs. Sessions now span 190 flushes, a full run has its real
share of a partition, and retention deletes at its real rate in the order of the IDs.

The first attempt kept 96 flushes a day, and reported 10 GETs per cold session, or 54 with own commit IDs. That looked like a defect of the
merge policy, but was one of the model: a flush held a fifth of a full run's sessions, so merges of 16 ended after 5. With 3,072 flushes a
day both figures are 2.7. Scaled data has the opposite error. Its index is as large as its commits and earns credit for rewrites, which
gives 1.2 GETs and 4.7 uploaded bytes per stored byte instead of 2.9. So the year reports structure, and an unscaled month reports reads
and uploads.

What the old model hid:

- The upload budget leaves part of the second tier unmerged. That costs 2.7 GETs instead of 1.1, and 264 bytes of index per session instead of 155.
- Own commit IDs take 11 KB per session, and fill a run every 6 to 8 hours in each partition.

## The scrub at that size

A listing recurred every 5 minutes per 10,000 objects, which is 69 hours for a partition of 130 TB (computed). It is now capped at 8 hours.

| Verification of new objects | Result |
| --- | --- |
| Only the CRC-32C that the store confirms for each PUT | Misses a store that confirms and then keeps other bytes |
| Read each object after its PUT | Three reads per stored byte, of which merges already make two, and a longer flush. Not built. |
| **Read hourly what is new and still referenced** | About one read per stored byte. It reports damage, but often too late for a repair from the cache. |

## Splits by size, reconsidered

Six partitions reach 140 TB each. A split by size at 10 TB would give 83 partitions, whose flushes alone make 27 store writes a second
(computed: 3.3 per flush), and it would divide each round of replication further. It would not shrink anything on three nodes: each
still holds the whole index, and a list still visits every run. So I made the benchmark report the largest unit of each kind per month.

- Jobs, manifests, restarts and rebuilds do not follow the age. docs/performance.md has the table.
- The first version measured a job by its weight, and failed with 2.29 full runs on day 90 of `delete=1%`. That job was a single run with
  78 objects, where 32 would have held its data. Each purge can add one small object, and a scaled run is full at 39 objects instead of
  262,144. The benchmark now measures the index. A real run gains at most about 1,500 objects a year that way.
- A new session and a list read one to four pages per run. With 40 real runs that was 33 and 145 reads, in 0.26 and 5.4 ms from a tmpfs on a
  busy machine. Only the first would gain from a split, and 32 sessions start per second.
- Not explained: after `late-retention`, one sampled session needed 42 GETs, against at most 11 in all other rows.

## The index limit

The limit was checked only on the leader's disk, so other leaders kept filling a node that had reached it. The buffer's rule, the fullest
replica that the quorum needs, would let that node's disk fill and leave two copies for good. A full index of any voter now refuses new keys.

A file that the disk had refused was read from the bucket, also for commits. Handing over the leadership instead would stop a cluster
whose disks are all full, because only a leader flushes. The commit fails at once; deletes still wait, because they free the space.
