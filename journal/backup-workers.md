# Backups, restores and exports with many processes

## Problem

One process copied about 250 MB/s, which is 5 weeks for 800 TB (computed). A repeated first backup verified everything again. Each
incremental backup read every index file in both stores, and a prune read all object tables once per million listed objects.

## Division of a copy

Only the last option was built, so the costs of the others are reasoned.

| Option | Why not |
| --- | --- |
| One partition per worker | A petabyte has 3 to 6 partitions |
| One run per worker | A run has up to 4 TiB, and an erasure replaces its index every 6 hours, before its copy ends |
| Fixed shards of the objects | The slowest machine sets the time, and each shard reads the whole index |
| Tasks with leases and renewals | A timeout must distinguish dead from slow, and its errors concern the result |
| **Tasks as an optional first phase, with receipts that name objects** | The existing copy remains the only judge of completeness, and merely trusts more |

- A receipt names objects, not a run, so it outlives an erasure.
- The boundaries of tasks ignore the receipts. Otherwise processes that plan at different times would divide a run differently, and
  each would copy all of it.
- An extent can be verified only with its key from the index, so each task reads its run's index. Tasks of 32 times that size make it 3%.
- A task reads the index from the source. With the target's, workers would have to wait for the task of the index.
- The main process repeats claimed tasks instead of waiting. That costs up to three tasks at the end, and is why 8 processes
  gain less than 8 times on 12 GiB.

`CopyObject` saves two of three transfers. Comparing the stores' checksums would save the third, but would not find a source that was
stored damaged. No object reaches the 5 GB from which S3 needs a multipart copy. gofakes3 never closed the source of a copy, and
versitygw refuses a key that contains `?versionId=`, which no key of ours does.

An export has no shared target for claims, so it takes fixed ranges of the session hash. Ranges of IDs would read less index, but their
bounds would depend on the manifest that each process happened to load.

docs/backup.md has the times. One series was discarded: it finished in 2.5 s, because the lease of a killed worker had refused the
deletion of the previous backup.

## Incremental cost

`BenchmarkIncrementalBackup`, in MB read for one new run of 6 MB:

| Old index files | 8 runs | 64 runs |
| --- | --- | --- |
| All are read in both stores | 135 | 911 |
| **A bounded part is read, in turn** | 95 | 138 |

The rest grows by the object tables, which are read in chunks of 512 KiB. The listing and those tables still follow the history: 50,000
calls and 7 GB for 800 TB (computed). They were kept, because without them a backup could reference a deleted object and report success.

## The age of the newest backup

| Option | Why not |
| --- | --- |
| The nodes export it | A backup would have to write to its source, or the nodes would need the backups' credentials |
| A text file or the job's status | Differs between systemd and Kubernetes, and stays green after the backups are deleted |
| **A process that reads the backups for each scrape** | One more small service |

Release `51fb73e` took 359 s, in one run, for the first backup of 11.9 GiB at 5 MB/s per connection. One process now takes 101 to 102 s.
