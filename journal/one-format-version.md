# One format version, raised by `upgrade finalize`

## Problem

Release 0.4.0 could run beside every earlier release, through five negotiations: the transport's protocol version with a fallback, an
entry version in each frame, a count of old peers, a version in the cluster map that rose by itself, and comparisons of version strings in the CLI.
Each feature chose its own. Three known bugs remained that only the old binaries could have fixed: a node dropped metadata, a prefix delete starved, and an
upgrade beside a dead node stopped the cluster. The formats changed the moment the last node was upgraded, so no upgrade could be undone, and nothing
refused the attempt.

## Decision

There is one number, `clusterformat.Version`, and one `Gate` per node that applies it. Release 0.4.0 has version 4, and older peers are refused.

That binary calls itself 0.3.0, so its version string is useless. It differs from 0.3.0 in two announcements:

| Release | Reports | Frames |
| --- | --: | --: |
| 73c4f65 | 0 | 2 |
| 51fb73e | 2 | 3 |
| bd29a1d | 3 | 4 |
| b9f5e58 | 4 | 5 |

The frame's field is therefore read as an exclusive limit of the same number, and no new field was needed.

| Question | Options | Choice |
| --- | --- | --- |
| When does the version rise? | By itself; on a command | On a command, because only the operator knows that no rollback is needed. |
| In how many steps? | One map change after a check of the reports; two | Two. With one, a node can be rolled back after its last report. A peer that has not received the map then accepts it, while another already relies on the new rules. So each node first marks its disk, and the version becomes active when all have reported that. |
| How does 0.4.0 refuse a finalized disk? | A new WAL version; the version of the node's identity | The identity. It is one record, it is checked before the node sends anything, and the error is not taken for damage. The wording is that of 0.4.0 and cannot name the remedy, so the runbook does. |
| Where does a node keep the active version? | The map file; the WAL | The WAL. The map file is a cache that lags by up to 5 s, and the version must not fall at a restart. |
| What happens after `recover` with an older map? | Store the version in the bucket; adopt it from the reports | The reports, which needs no store call. Any node's active version proves that all had prepared it. |
| Which version does a restored cluster get? | That of its source; the newest of its nodes | The newest, like any new cluster. It needs no further object in backups. |
| Are probes refused too? | Yes; no | No. A takeover of the store reads an error as silence, and would misjudge a running cluster. A joining node and `init` check the answer instead. |
| How does a forwarder recognize an old leader? | From refused frames; by a probe before each dial | A probe, because two nodes without a common group exchange no frames. A finalized cluster skips it. |

## What remains of the old code

Readers of stored data remain: entries and runs of every version, four voters in a log, and a forced log without a recovery entry. So do the refusals
in `recover`, which protect against old nodes that still run. The tests of compaction can still write the unencrypted runs of the first release.

## With the real binaries

Releases 51fb73e and bd29a1d gave the same results. A current node does not join their cluster, and they are not registered in a current one. In a rolling upgrade, the first
upgraded node stays unready and names the remedy. If the operator continues, the cluster stops at the second node and resumes at the third.

One guess was wrong: that a refused node serves nothing. It reads the routes from the bootstrap plan in the bucket or from its map file, and forwards its callers' requests.
Its `Hello` equals that of the Go SDK of its release, so a leader cannot refuse one without the other. A node of 51fb73e can therefore still drop the fields that it does not
know. Status names it in `node_outdated` until the operator stops it.
