# A page cost memory and time by the size of its session

- **Found by** the testers of limits and of data volume, in three forms, none of which needs a fault of a node.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 3,000 watchers of a session with 200,000 unflushed commits took one leader after another past 4 GiB | Each read listed all unflushed commits to the session's end before it reserved memory | A first pass only measures. The list follows the reservation, and covers 1.25 pages. |
| 10,000 reads of a flushed session of 1.3 GB did the same | Each read decoded all extents of the session's index entry | The entry is decoded as a stream, up to the page and its prefetch |
| A read of 4 MB from an archived backlog loaded 5.6 GB | Each commit read and verified its whole log entry | A read keeps its last entry, and ends when its caller leaves |

- **Measured** once each, on a busy machine: a refused read allocates under 0.2 MB instead of 26 MB in a memtable, and under 2.5 MB instead of 17 to 39 MB for 50,000 extents.
  The archived read loads 12 MB and takes 0.12 s instead of 2.5 s. No node exceeds 4 GiB and no other commit fails, but the nodes still reach their heap limit of 3 GiB.
- **What remains:** a read still walks a memtable's list from the newest commit, and copies the session's index entry, at about 10 bytes per extent.
- **Tiny commits:** the records of a page took up to eight times its reservation while it was built. A read now reserves 256 bytes per commit if that exceeds the page, until the page is built.
  A stored extent does not state its number of commits, so each of its messages counts as one. Ending such pages earlier was rejected, because the documented page size would change.
- **Rejected:** a limit on the reads that are being planned, because an index page can wait for the store and would then block the other reads.
- **Tests:** `TestUnreservedReadOfUnflushedSessionAllocatesLittle`, `TestUnreservedReadOfLargeSessionAllocatesLittle`, `TestPayloadsOfOneEntryShareOneRead`,
  `TestListOfTinyCommitsIsReserved`, `TestReadReservesTheRecordsOfTinyCommits`, `TestRecordsOfCommitsAreReleasedOnceThePageIsBuilt`.
