# Quotas

## Problem

A tenant's sessions can be in every partition, so no leader knows its size or rate. A quota may add no network call to a commit, and must hold through failovers.
With 100,000 tenants, its background cost must follow the written data.

## Options

| Option | Result |
| --- | --- |
| Give each partition its share of the hashes | Rejected. A tenant with one session would get a twelfth of its quota. |
| Count every tenant periodically | Rejected. The cost follows the stored data. |
| Exact differences from each commit, summed and stored | Rejected. A trim does not know [what it removes](session-size.md), a killed node loses differences, and the sum needs a count to repair it anyway. |
| A coordinator per tenant, chosen by hash | Rejected. Every node would talk to every other, and a new leader would not know that a tenant is full. |
| One coordinator, which all nodes report to and whose restrictions all nodes receive | Chosen |

The coordinator runs on the leader of the first partition, which the router already finds and follows. It stores nothing. A node that leads nothing reports too, so it knows the full
prefixes before it wins an election. A report has only the prefixes with writes, and its answer only the changed restrictions. One coordinator took 0.3% of the cluster's CPU
at 60,000 commits/s, and has not been measured on more than three nodes.

## Size

Nodes report appended bytes and whether anything was removed. The last [count](usage.md) plus those bytes is an upper bound, which only decides when to count again: at the quota,
after a quarter of it, and after a removal from a full prefix. **Only a count makes a prefix full.** The first design also refused by the bound when nothing had been removed. But a count includes
commits whose report arrives after it, so a tenant at 90% could have been refused. A node refuses by itself only if it has accepted a whole quota since its last report.

That rule was at first the only one without a coordinator, and failed twice: any removal disabled it, and each pending report reset it for 2 s. A tenant reached 4.7 times its quota in 28 s.
Ignoring removals would refuse a tenant that replaces its messages, and subtracting them needs the size of a trim. So after a failed report, a node itself counts the prefixes to which it has
added a quarter of the quota. It only restricts, and the next coordinator releases. A prefix whose count takes more than 3 s is still not limited then.

The cost follows the stored data once per active prefix after each change of the coordinator, because that prefix needs a first count.

Counts wait in three queues. Urgent ones can change a restriction. Slow ones have many sessions or must read messages, and take turns with a limit that doubles. With one queue,
a tenant with a terabyte of old data would have suspended all quotas for hours.

## Rate

Each node accepts the whole rate until the coordinator throttles the prefix, so an ordinary tenant needs no grant. A throttled one gets shares in proportion to each node's demand.
The coordinator charges every accepted commit to one bucket, and an excess lowers the shares to as little as half. Without that debt, a client could pause and take a burst on every node again.
With ten simulated nodes, a quota of 100 and 1,000 offered commits/s for five minutes:

| Client | Accepted per second |
| --- | --: |
| One node; all nodes evenly; unevenly | 100.3; 100.8; 100.5 |
| 2 s on all nodes, then a pause of 6 s | 101.8 |
| Another node every 1.5 s | 84. It was 60 while an idle node's demand counted for 3 s instead of 1.25 s. |

The SDKs do not retry `quota_exceeded`, except for a sequence, because one refusal would end its writer.

## Cost

`fleet` at 60,000 commits/s, in which each of 100,000 sessions is a tenant with both quotas. Three nodes of 4 cores shared a loaded machine, and used tmpfs. The figures are shares of the nodes'
CPU profiles in seconds 0 to 12 and 14 to 26, when most tenants still need their first count. They omit the collector's work for the allocations.

| Build | Counts | Meter | Lookup of policies | Total with reports |
| --- | --: | --: | --: | --: |
| A count every 50 ms | 2.5% | 1.4% | 0.7% | 5.8% |
| A routine count every second | 1.3%, 2.0% | 1.5%, 1.3% | 0.7%, 0.7% | 4.3%, 5.1% |
| A pause of 100 times its duration, up to 4 s | 0.3%, 0.7% | 1.3%, 1.6% | 0.8%, 0.6% | 3.5%, 3.8% |
| The meter's entries in one array, instead of a Go map | 0.4%, 0.7% | 1.0%, 1.0% | 0.6%, 0.7% | 2.7%, 3.2% |

Each count reads all memtables, whatever its prefixes, so its frequency mattered and its size did not. The meter and the lookup are two cache misses each, and could only be hidden by prefetching.
Alternating whole runs could not resolve the cost of the first build: at 90,000 commits/s they took 96, 88 and 94 µs per commit without policies, and 91, 85 and 95 with them.
A node had 402 metric series without policies and 458 with 100,000, from two more operations.

## A wrong guess

`quota_exceeded` was first answered without a barrier, like `buffer_full`. But callers retry that one. A replaced leader refused the retry of a commit that its successor had applied, and refused
by a quota that had been raised since.
