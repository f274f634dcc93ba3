# Dividing the large types

## Problem

Each fault had added a mechanism to one of three types. `controller.Agent` had about 100 methods and `replication.Group`
as many. Every method could reach every field, so a rule could be tested only through a whole simulated cluster.
`Group` found five optional callback interfaces by type assertion: a misspelled method would have compiled, and switched off
direct acknowledgments or the check of entry versions.

## The check

The simulation hashes the time and the task of every scheduling step. After each step of this work, seeds 1 to 10 had the
same hashes as before it. That covers only the paths that those seeds take, so the direct tests ran too.

## Options

| Part | Chosen | Not chosen, and why |
| --- | --- | --- |
| Controller | Packages `channel`, `ownership` and `bootstrap`, which get the agent's state through their options | A package for the leader. It shares reports, status and metrics with the agent, so most of the package would have been exported. It has an environment struct instead. |
| `Group` | Types in one package that read a shared `replicaState` and call back through small interfaces | Packages. The parts use `peer` and raft's node directly, and copies of those would cost allocations on the event loop. |
| State machine | One interface, and `SmallState` as defaults for the controller | A struct of optional callbacks. A forgotten field fails as silently as a failed assertion. |
| Flusher | One type per stage, connected only in `advance` | An interface between the stages and `partition`. Upload and publication use a dozen of its fields. Only the decisions (seal, edit order, split delay) are tested directly. |
| Timeouts | One package for those with a relation to another, and a table test | All durations in one file. Most have no relation, and are clearer beside their use. |
| Import order | A test that parses the imports, which `make lint` runs | `depguard`, which needs a list of denied paths per directory where the test has one table. |
| Line length | A one-time script that breaks at the outermost comma or operator and fills the lines | `golines`, which puts each argument on its own line |

Two apparent duplicates stay. The peer protocol and the client protocol each cut frames in four lines, but their headers differ
and they are versioned separately. Range GETs were already coalesced in one function, `cache.CoalesceRanges`.

The sync delay existed in the WAL and in the fault handler. The remaining one wraps the filesystem, so `--test-sync-delay` now
also delays the syncs of index files, as a slow disk would. Its effect on benchmark results was not measured.

## The second division

Later features had again become methods of the same types, and the writer's checks still sent their own responses.

| Type | Methods before | After | Parts |
| --- | --: | --: | --- |
| `server.Server` | 45 | 31 | Package `httpapi`, behind `Executor` and `Call` |
| `partition.writer` | 27 | 16 | `evaluator`, `pageLoads`, `largeWrites` |
| `partition.flusher` | 25 | 9 | `maintenance`, `leaderLineage`, `flushRequests` |
| `replication.Group` | 61 | 53 | `barriers`, `memberView` |
| `controller.Agent` | 90 | 70 | `viewStore`, `localReplicas`, `reporter`, `localErasure`, `settingsUploader` |
| `client.Client` | 88 | 75 | `dialer`, `capacity`, `partitionTable`, `resultReporter` |
| `partition.partition` | 77 | 83 | None. It gained the lookups of `committedState`. |

The counts are of declared methods. `memberView` and `viewStore` are embedded, so their callers are unchanged.
Seeds 1 to 24 had the same trace hashes before and after each change of `partition`, `replication` and `controller`. The simulation
runs neither `server` nor `client`. `BenchmarkCommitAsync` has 11 allocations before and after. No latency was measured.

| Part | Chosen | Not chosen, and why |
| --- | --- | --- |
| HTTP | `server` imports `httpapi` and implements its interfaces | The reverse. It would have exported the limiters, the connection sets and the reservations. |
| Evaluation | A `verdict`, returned by value, on which the writer acts | A callback for responses. A test would then observe calls instead of a result, and `false` would still mean "already answered". |
| `Client` | Parts for what needs no mutex or only a few fields | Parts for queues, streams, retries and failover. They call each other in a cycle under one mutex, so each interface would have had most of their methods. |

A search for repeated runs of six lines, without generated code, found one copy worth removing: the setup of maintainers in two
tests, now `compactiontest`. The others that were read are signatures that a framework dictates, constants, and short idioms such as
opening a file and getting its size.
