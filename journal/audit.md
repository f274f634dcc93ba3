# Independent audit

`test/audit` was written from the design's promises, the interface and `docs/`, and shares no code with
`internal/history`, `qcommit bench` or `qcommit check`. There were several audits, each by a model that had not written
the product. The second did not read the implementation. [testing.md](../docs/testing.md#audit) has the commands.

## Statements

| ID | Statement | Check |
| --- | --- | --- |
| S1 | An acknowledged commit survives the loss of one node or disk, and a restart or power loss of all | S2 and S4 across the faults |
| S2 | After `flush` or `flushed: true`, export has the commit's bytes, indexes and version. Exports never go back. | Record |
| S3 | Each read, stat, list entry and export equals the state after some whole acknowledged writes | Record |
| S4 | That state is no older than anything acknowledged or observed before the call | Record |
| S5 | Version order agrees with real time, and indexes have no gaps | Record |
| S6 | Every error but `outcome_unknown` has no effect. No quorum or a full buffer gives an explicit error. | Record (as S3), `TestRefusedCommitsHaveNoEffect` |
| S7 | Deleted, truncated and trimmed messages never return, and `deleted` is accurate | Record (as S4), `TestDeletedSessionsStayDeletedAcrossCompactions` |
| S8 | Versions increase, also across a delete, and stay below 2^53 | Record |
| S9 | A repeated `commit_id` returns the first result, also after a delete. An expired SDK ID is not applied again. | Record, `TestExpiredCommitIDIsNotAppliedAgain` |
| S10 | A conditional commit is applied at its `expected_version` only, and conflicts only at another | Record |
| S11 | `list` is sorted, and its cursor neither skips nor repeats | Record, `TestInterface` |
| S12 | Removed bytes leave the bucket and all disks within `--erase-deadline` | A search of all files for random bytes of small and large messages, which must first find them |
| S13 | Field names, status codes, encodings, long polls, page boundaries and export lines are as documented | `TestInterface` |
| S14 | Each limit is accepted, and one more is refused with the value and the limit. Malformed input changes nothing. | `TestInterface` |
| S15 | Stalled connections are closed and block nobody, and memory is bounded | `TestInterface`, with `-slow` |
| S16 | Tokens, prefixes and revocation work; so do `recover`, `init --restore`, `--retention`, `import` and a downgrade | Shell scripts, not kept |
| S17 | One client's commits to a session complete in version order, also when small ones follow a large one | Record |
| S18 | S1 to S10 hold for commits of up to 16 MiB beside small commits and a delete of the same session. A page ends only between commits. | Record |
| S19 | The pages of an SDK iterator are one history, and it detects a removal between two pages | Record, `TestInterface/paging` |
| S20 | A payload that a node accepts reads the same through the node, the Go SDK and export | `TestInterface/payloads` |

## Method

Writers use HTTP and the Go SDK (with and without direct acknowledgments) at random, with timeouts from 1 ms,
and repeat a write until its outcome is known. Versions order a session's commits, and the indexes show where a
concurrent delete belongs, so the checker needs no search. A large message is recorded as a seed and a size, and
every read of it is compared byte by byte. Locally, four nodes suffer 13 faults: kill one, kill all, SIGTERM, pause,
isolation, a one-way partition, an old disk with a restart of all, an empty disk, a stalled disk with a kill, store
errors, a store outage with a kill of all, a split with a kill, and a decommission with a rejoin.

## Second audit

### The checker can fail

It reports each of 16 mutated records. Bugs of `scripts/planted-bugs` were compiled into the binary, for one round each:

| Bug | Result with default settings; with frequent flushes |
| --- | --- |
| `drop_tombstone` | 527 violations in `TestDeletedSessionsStayDeletedAcrossCompactions` |
| `skip_deduplication` | 54,492; 47,008 violations |
| `acknowledge_with_one_copy` | 8,429; 1,284 violations |
| `read_without_confirming_leadership` | 143; 35 violations |
| `seal_between_fragments` | Missed; the test fails because the flush stops |
| `acknowledge_before_sync` | On VMs only: missed in 3 power losses of all nodes; 99 violations in 2 with the disks capped at 150 IOPS |

The last row limits what a power loss on fast disks shows. The likely cause is that a sync there takes less than the
network round trip, so it ends before the acknowledgment arrives anyway. A power-loss test needs slow disks.

The first audit missed `drop_tombstone` because of its workload, not its checker. A tombstone matters only in a merge
that excludes the oldest run, and the first such merge comes after 35 flushes. A short erase deadline merges all runs
earlier, and the default interval never got that far. The new test flushes 60 times and deletes sessions of any age.

### Findings

| Finding | Resolution |
| --- | --- |
| Go's `ReadPages` returned a prefetched page after an acknowledged delete or truncation, without `ErrHistoryChanged` (S19; not in the first release) | b1f1e99 confirms the page first |
| The TypeScript SDK did not compile after a new field in `sessions.proto`, so it could not be installed (not in the first release) | e61b224 |
| `import` stored an export as a conversation, with exit status 0, if its first line had `"first_index": 0.0`, `"0"` or `-1` | bb87863 |
| The TypeScript SDK printed a token that contains a control character. The Python SDK raised `UnicodeEncodeError` for a lone surrogate, and `flush("")` flushed all sessions. | bb87863 |
| The TypeScript SDK stores a lone surrogate in a string message without an error | Unchanged |
| The audit's search once missed a live message, with a bucket of 900 MB that was rewritten continuously. Export showed the message. | The search opens all files before it reads them, and is repeated after the nodes have stopped |

### Runs before the last changes

Local runs shared 14 cores with other work and had their data on a tmpfs, so they say nothing on speed.

| Revision | Settings | Faults | Operations | Large commits | Violations |
| --- | --- | --- | --- | --- | --- |
| 77b32d2 | Default, beside 30,000 commits/s | 20 | 120,226 | 283 | 0 |
| 7553fc3 | Default, 12 large writers | 24 | 32,156 | 1,270 | 0 |
| Between 7553fc3 and 96d2fa5 | Flush 300 ms, erasure 10 s, 12 large writers | 24 | 112,874 | 1,960 | 0 |
| After 96d2fa5 | Buffer 48 MiB, caches 32 MiB, both flush intervals | 52 | 280,858 | 1,411 | 0 |
| 7553fc3 | 5 VMs, default, beside 30,000 commits/s | 20 | 1,577,011 | 1,498 | 0 |

### Repeat on the final commit, d3984e1

| Settings | Faults | Operations | Large commits | Violations |
| --- | --- | --- | --- | --- |
| Local, default, 24 writers | 39 | 642,278 | 759 | 0 |
| Local, flush 300 ms, erasure 10 s, 24 writers | 39 | 760,999 | 883 | 0 |
| Local, default, beside 30,000 commits/s | 26 | 292,817 | 350 | 0 |
| Local, buffer 48 MiB, caches 32 MiB, both flush intervals | 26 | 158,264 | 635 | 0 |
| 5 VMs of 8 cores, default, beside 30,000 commits/s for 435 s | 21 | 1,320,110 | 1,467 | 0 |
| 3 VMs of 4 cores, disks capped at 150 IOPS, power loss of all | 2 | 21,924 | 17 | 0 |

The five VMs had power losses of one node and of all (one during a store outage, one with an old disk), kills, a
SIGTERM, a pause, isolation, one-way partitions, a 2:3 partition, two old disks, an empty disk, store errors, two splits
and a decommission with a rejoin. `qcommit bench` supplied the load: 13.2 million commits, 0 violations by its own check,
and 6,644 `store_unavailable` and 9 `unavailable` errors. Its longest stall was 6.6 s. No node exited by itself.
The highest peak RSS read was 1,452 MiB; in the earlier VM run one node reached 1,844 MiB.

| Other check | Result |
| --- | --- |
| 132 calls through the Python SDK, the TypeScript SDK and the CLI, malformed or at a limit | An error that names the cause, or the correct result. A Python message that is `None` or an integer gives only a `TypeError` about `len()`. |
| HTTP, gRPC and Go SDK limits, stalled connections (`TestInterface -slow`) | Passed |
| 3,000 mutated payloads | 1,098 accepted, and equal through all three decoders; the others had no effect |
| 111 variants of a conversation and of an export (line ends, encodings, retyped values) | Each imported as written, or refused |
| 200 unread responses, 100 incomplete bodies and 100 concurrent commits of 16 MiB | Small requests took under 10 ms, peak RSS was 1,371 MiB, and all 100 commits were stored |
| The examples of getting-started, api, cli, security, bucket-format and the three SDK pages | Work as written, with stub models for the agents |
| The runbook's downgrade, rolling upgrade, `recover` and `init --restore`, with commits of 4 MB | All data was read back |

On earlier revisions, `make demo`, `qcommit chaos` (90 s), `scripts/rolling-upgrade` and short runs of `benchmarks/local.sh`
and `benchmarks/interfaces/run.sh` worked. `make test` failed only by the `ReadPages` finding.

### Not covered

- The Python and TypeScript SDKs, TLS and tokens during faults; clock jumps; a full disk; torn writes.
- Power loss with slow disks at peak load. Erasure with the default deadline, and on VMs.
- The commands for systemd, Docker, Kubernetes, AWS S3, versitygw and PostgreSQL, and the long benchmarks. No figure was checked.
- Dependencies of the Python SDK came from conda-forge, not PyPI.

## First audit

All ran on 12 shared cores (load average 70 to 145) with data on a tmpfs, so they say nothing on speed.

| Base revision | Settings | Faults | Operations | Violations |
| --- | --- | --- | --- | --- |
| 180207a | Default, 24 writers | 30 | 143,365 | 0 |
| 180207a | Flush 300 ms, erasure 10 s, 24 writers | 30 | 227,055 | 0 |
| fa5be16 | Default, 48 writers | 60 | 292,745 | 0 |
| fa5be16 | Flush 300 ms, erasure 10 s, 48 writers | 60 | 951,702 | 0 |

Near the end of the last run, at a load average of 145, leaders changed repeatedly without a fault, recovery took
almost 2 minutes, and status showed `erasure_overdue` (13 s). The cause was not isolated; CPU starvation is likely.

Four bugs of
`scripts/planted-bugs` were compiled into the binary, for one round each:

| Bug | Result |
| --- | --- |
| `skip_deduplication` | 10,932 violations |
| `read_without_confirming_leadership` | 151 violations |
| `drop_tombstone` | Missed |
| `acknowledge_with_one_copy` | No verdict within 240 s |

By hand: 80 concurrent commits of 15 MiB raised a node's peak memory to 234 MiB. With `--erase-deadline 5s
--flush-interval 1h`, bytes were gone 2.0 to 2.5 s after a delete or trim, also on a decommissioned node. About
70 HTTP requests and 65 command lines, most with bad input, gave clear results, apart from the findings.

### Findings

| Finding | Resolution |
| --- | --- |
| A node whose `--data-dir` was another program's directory deleted the files in its `cache/` and `index/` | The node refuses such a directory |
| `commit` and `import` read a long line in quadratic time: 8.3 s for 32 MiB | 0.2 s |
| `cluster.md` said that a removed node's directory rejoins. A decommissioned one does not. | Documented |
| `POST /debug/faults` and the JSON nesting limit were undocumented | Documented |
| `qcommit node --help` showed an experiment's flag, `--tmp-proposals` | Removed by its owner |
| A commit ID outlives a short window: with 1 s, a retry after 4 s still returned the first result | Safe; unchanged |
| `qcommit flush ''` flushes all sessions, while HTTP refuses the empty ID | Harmless; unchanged |

## Audit of the data plane

The simulation runs neither the poller, the framed protocol, the gateways, the overload limits nor the SDKs. A model that had
not written them read that code and the off-heap buffers, and then checked real processes. It added these statements:

| ID | Statement | Check |
| --- | --- | --- |
| S21 | One client's pipelined commits are stored in call order. Failed ones are absent, and only those with an unknown outcome are unordered. | `writeSequence`, during all faults; the same check in Python and TypeScript scripts, not kept |
| S22 | The key of a removed message in a merged object leaves the bucket and all disks | `TestKeysOfRemovedMessagesAreErased`, and `TestRemovedBytesAreErasedWithinDeadline` in `test/e2e`. Both must first decrypt the live message. |
| S23 | The recorded SDK clients use the framed protocol, not the silent fallback to gRPC | The nodes' connection counts |

S21 had 5 violations in 227 sequences when the leader ignored `preceding_commit_ids`. Both tests of S22 catch the planted bug
`keep-keys-in-local-index-files`. They were not shown to catch `keep-exposed-key`, which a test in `compaction` does.

### Findings

| Finding | Resolution |
| --- | --- |
| Overload refusals reordered the writes of clients without `preceding_commit_ids`. The Go SDK of `73c4f65` stored 64,940 of 1,000,000 pipelined commits at another index than their call order, in the one of two runs that had refusals, and none on its own nodes. | 79bed90 delays a gRPC stream instead |
| Abandoned flushes accumulated during a store outage. At 32,768, a node refused every read, leader probe and HTTP request. | e64c448 gives them their own limit |
| Each connection with an incomplete frame held a second descriptor that no limit counted, so clients could take those of the WAL | ab1dc99 |
| An interrupted `poll` counted as input, after which an idle connection would be closed as stalled. Found by reading, and not reproduced. | ab1dc99 |
| The searches for erased bytes on real processes could not find them in merged objects | S22. `qcommit chaos` has no such search. |
| A planted bug did not reach the binary that the audit builds, because the overlay had relative paths | 35fecad |
| The Go SDK never subtracts an abandoned attempt from a connection's unanswered bytes. After 12 KiB of them, blocking calls no longer write their own requests, which costs a wake-up. | Unchanged |
| A token with a prefix can flush all partitions through an SDK | Unchanged. `73c4f65` documents that too. |

Go bulk writers without `WaitOnOverload` had no error in five runs on nodes of one core: unpaced `CommitAsync`, and 20,000
and 60,000 goroutines. Only one of those runs caused refusals (170,712). The changelog has the upgrade step.

### Runs

All shared 8 cores at idle priority and had their data on a tmpfs, so they say nothing on speed or power loss. None had a
violation, and the `-race` binaries reported no race. Gateways were selected with `--client-routing gateway`.

| Revision | Run | Faults | Checked |
| --- | --- | --- | --- |
| c0411a7 | Audit, 2 rounds | 52 | 408,408 operations |
| e64c448 | Audit, 2 rounds, gateways | 52 | 348,254 operations, 1,156 sequences of 100 commits |
| fa93999 | Audit, 3 rounds | 78 | 803,385 operations, 2,117 sequences |
| c0411a7 | Chaos, `-race`, 5 nodes, gateways; 95 of the last 100 data objects were encrypted | 34 | 49,168 commits, 27,657 recorded operations |
| 79bed90 | Chaos, 9 nodes, gateways | 53 | 241,420 commits, 85,420 recorded operations |
| fa93999 | Chaos, `-race`, 4 nodes | 35 | 58,972 commits, 28,754 recorded operations |
| e64c448 | `fleet --store`; the same with TLS, a token and gateways | 5 each | 238,791; 142,990 commits |
| 79bed90 | `fleet --store` with TLS and a token, with and without gateways, beside S21 in Python and TypeScript | 5 each | 190,763 commits; 88,400 Python and 98,300 TypeScript calls |
| fa93999 | `fleet --store` above capacity, with 272 overload errors | 5 | 572,929 commits |
| e64c448, fa93999 | `scripts/rolling-upgrade 73c4f65` | | Passed |

The faults of `fleet` were three kills of one node, a pause, and a kill of all four.
