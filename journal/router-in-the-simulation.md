# The router and the pipeline in the simulation

## Problem

The simulation modeled the SDK and the server in 667 lines, with copied constants. Retries, failover, forwarding and overload control
were tested only with real processes. The Go SDK could not run there, because it used sockets, timers, channels and map order.

## The router

`internal/router` is the SDK's former core, with time and tasks from `sched` and connections from a `Transport`. `client` wraps it.

- The sweep timer was reset for every call of an idle client. `sched` has no resettable timer, so a scheduled sweep is now never stopped.
- A blocking call takes its signal from a pool, because a new signal costs two allocations where a channel cost one.
- One function, `sched.RunHedged`, serves the fetch of the partition map, the relays and the IP addresses of a name.

`BenchmarkCommitAsync`, alternating, on 4 cores of a shared machine, with 11 allocations per commit in all runs:

| | Run 1 | Run 2 | Run 3 |
| --- | --: | --: | --: |
| Before, ns | 3,404 | 3,060 | 2,948 |
| After, ns | 2,985 | 3,094 | 3,137 |

## A connection that leads to another node

If the leader's name briefly resolved to a follower, the client kept that connection, and every redirect named the address that it already used.

| Option | Result |
| --- | --- |
| Close a connection whose redirect names its own address | Rejected by reading. A real leader also names itself during a split, and a node without the partition may name a third one. |
| Replace a failing partition's connections periodically | Rejected. It adds a timer, and disturbs the healthy partitions of those nodes. |
| Name the dialed address in the handshake | Chosen. It is exact, and one line in each SDK. It needs a new node and a new SDK. |

The handshake's timeout moved into the transport, so that it starts after the name resolution. That caused a regression: it now expired
in an idle client, where no call counted the failure, so rare calls with a 2 s timeout never left nodes that had moved. A stream now remembers
the partitions whose calls ended during its handshake.

## The simulation

Scripted scenarios need one attempt at one node at one instant, which no SDK offers. They keep that as a *probe* of the backend. All other calls use the router or
a unary call. Recording only the router's results would hide a node's wrong refusal behind a successful retry, so the socket records each attempt
of a write, and the router's result is checked against those attempts.

A random seed took 2.53 s of CPU before (100 seeds) and 2.47 s after (76 seeds). Each is one run on a loaded machine, at different revisions.
Seeds 1 to 30 have fewer successful operations: 15,062 commits instead of 18,246, and 6,933 reads instead of 7,648.

What it showed:

- **A retry after an overload refusal could end in a timeout.** In 2 of 3 seeds, one call was sent again with 94 or 136 ms left, while the node pauses a stream for up to 250 ms.
  The first guess, that the call had waited behind its predecessor's retry, was wrong: a fix for that changed nothing. Its own refusal had taken 874 ms. The margin now includes
  the duration of the refused attempt. 1 of 6 seeds still had one timeout, whose cause was not traced.
- **The model understated the capacity.** At three times the load it acknowledged 3,800 to 5,500 commits per second, and the real pipeline 5,500 to 7,500.
  The overload test is therefore milder at its unchanged rate. At 4.5 times the load, 1 of 3 seeds has one timeout.
- **Logging changed the schedule,** because the request logs have tasks. The simulated pipeline therefore has no logger.
- **One seed did not end in 8 minutes.** With 4 KiB memtables and a 60 ms store, its restore was slow to check the unpublished flushes, while the workload kept adding
  to the backlog. The workload now slows down there. By the code it is no livelock: `AdoptFlushes` lists the files once, but then reads them one by one.

## The session hash

An opaque struct was considered. Range bounds and group IDs are protobuf integers, and filters also take other hashes, so it would have needed an
accessor at most uses. `keyspace.SessionHash` is a defined integer instead. A test rejects conversions to it, and imports of XXH64 outside a list of files.
