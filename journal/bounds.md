# Bounded edits and jobs

## Problem

A merge listed every object that it freed in one log entry. A million keys are 72 MB, the transport dropped anything above 64 MiB,
and Raft repeated the entry forever. A split led there: it halves every run, so none was full any more, and the tiers merged
all 30 into one (a weight of 313,088 in a test whose full run has 16,384).

## Freeing many objects

| Option | Result |
| --- | --- |
| Leave the excess to the search for orphans | Not built. It finds 4,096 keys per listing, skips the check of the replacements, and the erasure would count as finished first. |
| Store the list as an object | Not built. It needs a new manifest version, and a rule for old nodes. |
| **Keep the excess in the output's object table** | No format change. An object without live bytes is the extreme of one with garbage, for which further jobs already exist. |

The price is one more index rewrite per 16,384 objects. A merge that left 2,621,440 objects unused had an edit below 1.5 MB, and
passed with `GOMEMLIMIT=640MiB` at a peak of 704 MiB. The largest regular job, 524,288 objects, took 176 MiB with a limit of 160.

Bounding the edit does not bound the manifest: with DELETE refused, 200 flushes listed 1,164 data keys. Stopping all merges at a
full list would multiply the runs instead, so merges of several runs continue without their data.

Both new limits could deadlock at first. A list that is full of batches whose replacement is missing waited for an erasure, which
waited for the list. And a partition whose flushes wait looked idle, and an idle partition keeps its expired deduplication
sections. Each has a planted bug. A waiting partition also kept sealing small memtables, which refilled the manifest at once.

Ending a merge at a full run turned one merge of a backlog into dozens, and a due erasure yielded to each. The model test missed
its deadline about once in 5,000 histories. An erasure now goes next after a partial merge.

## An entry that is already in a log

| Option | Result |
| --- | --- |
| Let the transport carry it | Not built. It removes the bound, and stalls every group on that connection. |
| Truncate the log | Not built. Peers have witnessed its end. |
| **Empty the entry at start** | No other log can have it, so its term and index may stay |

A copy of `51fb73e` that added a million keys to each merge stopped a partition, also after a restart of all nodes. Commits
succeeded again as soon as the first node, which held the entry, was upgraded.

## The first erasure

An idle merge leaves credit for 0.9 times its data. The next merge spent it, even if the other input was only tombstones. With
one or two flushes, no merge had encrypted the data at all. Forbidding erasures to spend credit would miss the idle merge of two
runs of tombstones, so the rule is that a merge copies at most twice what it adds. A first version encrypted each idle flush by
itself, and the next merge then copied both again. `BenchmarkPolicy` has the same counts as before.

With real processes and 403 MB in 1,000 sessions, the erasure of 10 sessions uploaded 365 MB at `51fb73e` and 0.11 MB now. The load
before it uploaded 805 MB instead of 675, because every partition was now merged. `BenchmarkYear` changed by less than 1%, except with
retention: 6.78 TB a day instead of 6.42 in the last month, and 6.61 instead of 6.53 over the last nine.

## `erasure_overdue` under splits

It was false. With a deadline of 40 s and a split every 7 s, the simulation found no removed byte past its deadline while the
status reported 40.9 s. A partition's record of an ancestor ends a quarter of the deadline after it is clean, and each split before
that passed the old time on. The first fix replaced it with the oldest removal that any node reported, and still failed 1 of 15 seeds:
nodes report a removal for another quarter after it has left the bucket. The halves now get the parent's own oldest pending removal.
