# Journal

Each file records one design decision: the problem, the options with their numbers, the wrong guesses and the choice. The files are not updated
when the product changes, so [the manual](../README.md#documentation) describes the present. [bugs/](bugs) has the cause, the test and the cost of each fixed bug.

## Starting point

- [Prior art and roofline](prior-art-and-roofline.md)
- [The baseline](baseline.md)
- [Storage targets](storage-targets.md)

## The commit path

- [The write-ahead log](wal.md)
- [One event loop, and how it drives etcd raft](event-loop.md)
- [Disk reads and the event loop](event-loop-reads.md)
- [Peer transport: framed TCP instead of a gRPC stream](peer-transport.md)
- [A data plane for thousands of small clients](data-plane.md)
- [Compression of a commit's messages](compression.md)
- [The 2-hop commit path](two-hop.md)
- [A commit that waits for any two replicas](fast-path.md)
- [Commit latency](commit-latency.md)
- [The tail of the commit latency](latency-tail.md)
- [Threads, time slices and collections](threads-and-collections.md)
- [A core for the event loop](reserved-core.md)
- [Cold memory, and reads on a saturated node](cold-memory.md)
- [Reads without a sync](read-barriers.md)
- [The CPU time of a commit](cpu-per-commit.md)
- [Capacity of three nodes](capacity.md)
- [Shards](shards.md)
- [Index lookups on the event loop](index-lookups.md)
- [Background work](background-work.md)
- [Isolation from large commits and large reads](isolation.md)
- [One request pipeline](request-pipeline.md)

## Overload

- [Admission](admission.md)
- [Overload and isolation](overload.md)
- [One fair queue per token](fair-queue.md)
- [Credits: the excess waits in the clients](credits.md)
- [An overload of many tokens](many-tokens.md)
- [Bounding a node's request and response memory](server-flow-control.md)
- [Failing over onto a node that has no room](saturated-nodes.md)
- [The cost of idle connections and watches](idle-connections.md)

## Failures and membership

- [Failure detection](failure-detection.md)
- [How clients learn of a new leader](route-watches.md)
- [The controller](controller.md)
- [Spreading a lost node's load](balancer.md)
- [Slow nodes](slow-nodes.md)
- [Readiness](readiness.md)
- [Cold starts and copies](cold-starts.md)
- [Model checking the rejoin protocol](rejoin-model.md)
- [Model checking exclusions](exclusion-model.md)
- [Exclusions instead of disk proofs](exclusions.md)
- [Joining without the store](joining-without-the-store.md)
- [One cluster per store](fencing.md)
- [Comparing the log with the bucket](lineage.md)
- [Full disks](full-disks.md)
- [No flush beside a full voter](full-voter.md)
- [The peer's identity in the handshake](peer-identity-in-the-handshake.md)
- [One format version, raised by `upgrade finalize`](one-format-version.md)

## Storage

- [Object store client and fake store](object-store-client.md)
- [Compaction policy](compaction-policy.md)
- [Years of data](years-of-data.md)
- [Packed extents: small commits are compressed together](packed-extents.md)
- [Range cache](cache.md)
- [Index page cache and flush cost](index-cache.md)
- [A buffer that the disk limits](disk-buffer.md)
- [Bounded edits and jobs](bounds.md)
- [Damage in the bucket](bucket-damage.md)
- [Restoring with a damaged index](index-repair.md)
- [Session IDs and pending erasures](erasure-status.md)

## Large clusters

- [Scale](scale.md)
- [The store calls of a flush](store-calls.md)
- [The rate per node on 30 machines](rate-per-node.md)
- [Storms of cold reads](cold-read-storms.md)
- [Many clients on many nodes](gateways.md)
- [List pages](list-pages.md)
- [Routing keys](routing-keys.md)

## Sessions and their API

- [Replays after the deduplication window](replays.md)
- [Versions across restores](histories.md)
- [Session metadata and lists by recency](session-metadata.md)
- [One extensible field for a session](session-extensions.md)
- [The size of a session, and original commit times](session-size.md)
- [Writer epochs and sequences](writers.md)
- [Expiry of sessions with a TTL](ttl.md)
- [Resumable watches and server-sent events](watch.md)
- [Subscriptions and the watch of a prefix](subscriptions.md)
- [Prefix deletes in the API](prefix-delete.md)
- [Holds, read-only prefixes and retention by prefix](policies.md)
- [The usage of a prefix](usage.md)
- [Quotas](quotas.md)
- [Interfaces: the slowest operations](interfaces.md)

## Backups and data transfer

- [Backup](backup.md)
- [The history window](history-window.md)
- [A second region without a copy step](second-region.md)
- [Backups, restores and exports with many processes](backup-workers.md)
- [Import of several conversations per file](import.md)
- [The change feed](change-feed.md)

## Operation

- [Cluster settings](cluster-settings.md)
- [Reporting a store outage before it refuses commits](monitoring.md)
- [What the status knows](status-findings.md)
- [The Helm chart, and when a node may stop](helm-chart.md)
- [Differences between stores, and `check-store`](store-differences.md)
- [The busiest sessions in a debug bundle](debug-bundle.md)

## SDKs and adapters

- [Go SDK: failover, order and throughput](go-sdk.md)
- [Python SDK: transport and blocking client](python-transport.md)
- [TypeScript SDK: transport, encoding cost and checkpoint layout](typescript-sdk.md)
- [TypeScript SDK: browsers, edge runtimes, writers and pushed watches](typescript-over-fetch.md)
- [SDK adapters: atomic operations and exact values](sdk-adapters.md)
- [Framework adapters: storage in proportion to the conversation](framework-storage.md)
- [Framework adapters: deletions, restores and clocks](adapter-history.md)
- [The Python adapters do not guess](python-adapters.md)
- [TypeScript adapters without inference](typescript-adapters-without-inference.md)

## Tests and measurements

- [The seeded simulation](simulation.md)
- [The router and the pipeline in the simulation](router-in-the-simulation.md)
- [Long simulation runs](long-simulation-runs.md)
- [Making the tests hold the protocol](protocol-tests.md)
- [The history checker](history-checker.md)
- [The load generator](load-generator.md)
- [Emulating a network, and where the packets go](network-emulation.md)
- [Measuring a collapse](fault-benchmark.md)
- [What the fixes after 0.3.0 cost in speed](cost-of-the-fixes.md)
- [What the restructuring and the exclusions cost](restructuring-checks.md)
- [The figures of release 0.5.0](release-figures.md)

## Reviews and structure

- [Independent audit](audit.md)
- [The table of tokens and policies](tenant-table.md)
- [Code review](code-review.md)
- [Dividing the large types](code-structure.md)
- [The parts of a partition](partition-layout.md)
- [Caveats in the docs that describe a loss or a leak](caveats-in-the-docs.md)
- [Contradictions in the docs](contradictions-in-the-docs.md)
