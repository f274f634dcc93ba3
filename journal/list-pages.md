# List pages

## Problem

A page scanned every tombstone before its first session, and 130 pages per second could take hundreds of milliseconds each.

The first guess for the latter was that each partition returns a whole page. It does not: the SDKs ask each for little more than its
share. But a list held one of the node's few scan slots during its barrier, so the four partitions of a node waited for four rounds of
replication in sequence, and any slow round built a queue. The slot now covers only the scan. In three alternating runs, the p99 among live
sessions went from 89, 385 and 7.6 ms to 33, 6.7 and 6.8. The host stole more time in the earlier commit's runs, so the gain is uncertain.

## Tombstones

| Option | Result |
| --- | --- |
| Skip them with a summary in the index | A tombstone hides an entry of an older run, which must still be passed. Not built. |
| Cache the ranges that are known to be empty | The first page stays slow, and each flush invalidates them. Not built. |
| End the scan after 8,192 per partition | One page is quick, but 130 per second saturated 5 nodes with 20 partitions: p50 1.1 s at best |
| **End it after 32,768 per page, divided by the hashes** | A page costs the same with any number of partitions. Not measured. |

An SDK of 51fb73e would take an empty partition page for the end, or fail on it, so a request says that it accepts one. The price is
that a program must follow the cursor of an empty page, as with S3.
