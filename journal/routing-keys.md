# Routing keys

## The problem

A list of one user's 20 sessions asked every partition. It took 3 ms of CPU on 3 nodes and 283 ms on 500, so more nodes added no capacity for it.
In each partition it copied a table of the active memtable on the event loop, and scanned all unflushed IDs. A list by recency also counted
tombstones against its limit. Prefix deletes, prefix watches and exports had the same fan-out.

## Two hashes

One XXH64 of the ID selected the partition, and also served Bloom filters, checksums, cursors and the importer's maps. Changing it everywhere
would have needed the cluster's mode at about 100 call sites, and given all of those fewer independent bits.

The session hash is therefore unchanged. A second type, the *routing hash*, takes its high bits from the key. Only range checks, the choice of
a partition or shard, and the request tables use it. Those tables hold no IDs, and a merge must divide them by range. Removing `Range.ContainsSession`
made the compiler find every range check. The memtables' hash tables and the deduplication keys have hashes of their own, and were not affected.

| Key bits | Lists that span two of 1,000 partitions | Splits that divide a key, from 6 partitions | Sessions of one key with an even chance of a collision |
| --: | --: | --: | --: |
| 12 | 24% | 10 | 79 million |
| **14** | **6%** | **12** | **40 million** |
| 16 | 1.5% | 14 | 20 million |
| 32 | 0 | 30 | 77,000 |

These are computed. Keys that share the 14 bits do no harm, because an index is sorted by ID. Sessions with equal routing hashes share a row of
the removal table, as before. A replay of one of them can then be applied again, 30 days after a removal in the other.

## Splits

A split point at the median of the load would divide a key in one step. But the midpoint is a function of the range, and three mechanisms rely on
that: a replica that has skipped splits, the controller's map and a reader of the bucket all derive the halves without any record. The midpoint stays.
Each of the earlier splits moves other keys away from the hot one, which is useful too.

I assumed that the controller would simply continue to split. It stopped at 0.3 of an average width, so a hot key would never have been divided.
Above 25,000 requests/s it now continues, for up to 14 more partitions.

Three estimates still assume even hashes, and none affects an answer:

- A split halves each run's `live_bytes` and rewrite credit, until a merge counts again.
- A node scales its measured drain rate by the width that it leads, until it has measured again.
- The change feed's set of IDs is keyed by the session hash. When it must compare IDs, each partition passes all IDs with routing keys.

A list across keys asked each partition for its share of the page, but consecutive IDs are now in one partition. Each further round asks for four times as many.

## Enabling them in an existing cluster

| Option | Result |
| --- | --- |
| A setting that nodes adopt | A node with an old map can lead, and accept `{a}/1` under its plain hash after the check. |
| A scan for live sessions | The other half of a split can still have an older entry of a deleted session, which the new hash would move into its range. |
| **A reservation in each manifest** | The partition's log orders it against every commit, and the bucket has it. |

The controller raises a step to an odd number. Each leader scans for any entry of that form, including tombstones and the other half's, and
refuses nothing meanwhile. It consents by a manifest edit unless it has found one, or has accepted one since the scan began. From then on it refuses such IDs.
The controller enables routing keys once every consent is published, and otherwise continues with the next even step. A restore completes a switch
if any manifest, or the trailer of any flush that it adopts, has routing keys.

At first it also did so if all had consented. That hid sessions: the attempt had timed out, no manifest recorded that, and the adopted flushes had such IDs under plain hashes.
Refusing those IDs until the release is published would have failed commits in a store outage, and not helped with lost manifests. The rule was needless,
because a partition uses keyed hashes only after it has published them. Likewise, a leader stops reporting its consent once the release is in its log.

A restore to an earlier point keeps routing keys unless its index has such an ID. It then turns them off with a warning. With `--as-of` it refuses, before it fences
the old cluster, if other partitions have them. The first version refused any mix of schemes, which one idle partition causes, and did so after the fencing.

I first meant to document that an erased ID starts with a lower version in its new partition. But deleting and importing again is the only way
to migrate such IDs, and the simulation then finds two commits with one version. Their versions now start above every counter at the switch.

With real processes, the switch took 2 s beside 1,500 commits/s, and no request failed.

## Clients of release 0.4.0

They route by the plain hash, drop listed sessions whose plain hash is outside a range, and flush a session by its hash alone. Making every node
their gateway would be simplest, but would add a hop to all their commits. A node instead forwards only their requests for IDs with keys. It
answers a partition's list from a list of the whole cluster, and the flush of a session by flushing all. It decides by the partition's response,
because its own map can be outdated. The released Python SDK passed commits, long polls, both list orders, flushes and prefix deletes that way,
directly and through gateways.

The simulation found one bug on its first run: the pipeline's copy of a flush request lacked the new `session_id`, so the wrong partition was flushed.

The adapters keep their default prefixes. Other IDs would hide stored sessions, need a fallback list of all partitions, and leave the prefixes of
existing tokens. An application puts its user's key in the adapter's prefix.

## Lists

A sorted memtable would cost every new session a search. A memtable instead chains its sessions in 4,096 buckets by key. That is one insertion
per session and memtable, and one comparison for an ID without a key. The event loop copies only the chain's positions.

With only that, `sidebar` did not keep up with its 10,000 lists/s, and their median was 8 s. A token had one scan slot per node, which a list held across a visit to the event loop.
The list of a key now scans up to 2,048 heads in the snapshot of its barrier, under the execution capacity of a read, and only a longer one waits for the slot.
That gave a median of 2.4 ms. Reusing the scan's map and candidates, in the same run, gained little, because cache misses dominate its 85 us.
Loading 32 heads at once lowered the memtables' part from 48 to 39 us, in one profile each.

## Measurements

All are processes on one machine of 32 cores, on loopback.

`benchmarks/listcost` at 10,000 lists/s of 20 sessions, with two threads per node, on tmpfs and a busy machine. The figures are the nodes' additional CPU time in us, for three periods:

| Nodes | List | Stat | List, over that on 3 nodes |
| --- | --- | --- | --- |
| 3 | 336, 336, 339 | 310, 300, 298 | |
| 200, through gateways (the default) | 864, 447 †, 854 | 754, 322 †, 643 | **2.5** |
| 200, with `--client-routing direct` | 550, 206 †, 605 | 575, 240 †, 544 | 1.6 to 1.8 |

† The period without requests took 3 cores more than the others, so these are too low.

Release 0.4.0 took 148,000 us on 200 nodes, 49 times that on 3. **The goal of 2 times is missed with gateways.** A list now costs about as much as a stat of one session, which is
its floor. What remains is the gateway's hop, and a barrier that 50 requests/s per node cannot share. A first attempt beside 2,000 commits/s measured only noise:
200 nodes then took 15 to 17 cores.

`sidebar` on 3 nodes of 4 cores has 30,000 commits/s and 10,000 lists/s. No run had an error or a wrong answer, and none is valid, because the generator was over 1 ms late.

| Run | List p50 / p99, ms | Commit p99 | Cores of the nodes | Generator's p99 delay | Steal, cores |
| --- | --- | --- | --- | --- | --- |
| 90 s on an otherwise idle machine, syncs of 0.6 ms | 2.3 / 19 | 21.5 | 7.5 | 1.07 | 1.0 |
| `fleet` right afterwards, 20 s | | 4.9 | 5.7 | 0.76 | 0.3 |
| 20 s there, later | 11 / 84 | 101 | 7.1 | 6.9 | 12 |
| 22 s on a busy machine, tmpfs, twice | 2.4 / 16; 3.7 / 43 | 15; 39 | 6.8 | 6.2; 7.7 | 0 |

**A p99 under 10 ms is not shown.** A list adds about 180 us: half is the scan of 54 sessions on average, because active users have more, and the rest is the request.
An untested suspect for the tail, besides steal: bursts double the lists too, and then need most of the 12 cores.

For `fleet`, whose IDs have no keys, the CPU time per commit was 173, 190 and 194 us before the change, and 167 and 199 after it, in alternating runs on a busy machine.
That resolves no difference below about 10%.

## Later measurements

`sidebar` at `b8981ebf`, on an otherwise idle VM whose memory had been written before. Each row is one run with 10,000 lists/s and 30,000 commits/s, without an error. **A list p99 under 10 ms is met** in these short runs.

| Disk, duration | Generator processes | List p50 / p99, ms | Commit p99 | Cores of the nodes | Generator's p99 delay | Steal, cores |
| --- | --: | --- | --: | --: | --- | --- |
| Real, 40 s | 8 | 2.2 / 7.6 | 8.8 | 7.3 | 1.10, so invalid | 0.0 |
| Real, 40 s | 18 | 2.2 / **7.9** | 9.98 | 7.6 | 0.44 | Up to 0.2 |
| tmpfs, 30 s | 18 | 1.8 / **5.2** | 5.3 | 6.7 | 0.36 | 0.0 |

The scan is 12% of a node's CPU time, and has no hot function.

`benchmarks/listcost` now also has a period at twice the rate. These rounds had periods of 14 s on a busy machine, at about `973fbe5d`. The figures are CPU time in us.

| Nodes | Lists/s, and per node | List | Stat | Each further list, up to twice the rate |
| --- | --- | --- | --- | --- |
| 3 | 10,000; 3,333 | 290 | 260 | 55 |
| 200, through gateways | 10,000; 50 | 1,081; 1,158 | 1,020; 1,123 | 195; 157 |
| 200, direct | 10,000; 50 | 908 | 854 | 244 |
| 3 | 150; 50 | 969; 375; 713 | 357; 983; 649 | Noise |

**The goal of 2 times is missed,** here by more than before: 3.7 to 4.0 times with gateways, and 3.1 without. A stat, which asks one partition for one session, has the same ratios. About four fifths of the cost on 200 nodes
do not grow with the rate. They are probably the heartbeats and wake-ups of nodes that are no longer idle, which a node with commits pays anyway. Three nodes at the same rate per node are not much cheaper.
I expected the marginal cost to meet the goal. It is 2.9 to 3.5 times that of 3 nodes, whose lists share barriers and packets.
