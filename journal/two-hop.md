# The 2-hop commit path

The default path takes three one-way hops (client, leader, follower, client) and misses p99 < 10 ms between VMs
([commit-latency.md](commit-latency.md)). In a prototype without sessions or flush, a client that wrote to all replicas
itself had p99 4.2 to 12.2 ms at 30,000 commits/s. We designed such a path, model-checked it, built its normal case in
the product and measured it.

**Decision: not shipped.** With one writer per session it lowers p50 by 1 to 2 ms, but no variant reached 10 ms at
30,000 commits/s. In `remnant` it is slower than the default. Commit `38cb384` holds the implementation. The merge after it
discards that tree, so no later commit contains it. Commit `73c4f65` holds the model, `internal/twohopmodel`. It was
removed afterwards, because it checks no code that ships.

## Design

The first design had the leader grant an epoch and a version range through Raft. That costs a log entry per grant and
per revocation, and state per session. The version already does the job: **the version that a client's commit received
is its epoch for exactly one more commit.** Any other write changes the version, and so revokes the epoch for free.

1. The client sends the commit with its epoch to all three replicas.
2. A follower syncs the request as a tentative record (a *copy*) and answers with its term. It evaluates nothing.
3. If the epoch is the session's version, the leader evaluates the commit with version epoch + 1 and the time of its
   commit ID, syncs a tentative record, and answers with the result, its term and the voters. Otherwise the commit
   takes the 3-hop path, and its copies can never apply.
4. The leader and one named voter in the same term prove the commit. Raft replicates it afterwards, off the commit's path.
5. A new leader commits an entry of its term, collects the copies of a quorum, and replays each whose epoch is the
   session's version. The request determines the result, so the replay gives the acknowledged version and indexes.

Reads stay on the leader, which proposes its tentative commits before a barrier. The price is that the leader's disk is
in every commit's latency again, and that every node writes each payload twice. Versions no longer order the commits of
different sessions, on which `stat`'s `flushed` relies.

## Model check

At `73c4f65`, `go test -v ./internal/twohopmodel -long -timeout 0` (6 minutes) searches 13 configurations with 58.8 million states
in all, and finds no violation. They have one session, up to 3 operations (commits with an epoch, another client's
commit, a delete), retries, up to 3 terms, and one membership change (only with 2 terms). Each state is checked for: two
disks per acknowledged commit; its version and index on every later leader; stale reads; reused versions; repeated or
reappearing commits; applied refusals; diverged logs. Flushes, splits, commit times and rolled-back disks are not modeled,
so promises about the bucket rest on the unchanged path from the Raft log. `doc.go` lists the abstractions.

The first model was unsafe, and only with 3 terms. A leader of term 2 acknowledged a 2-hop commit before any entry of
its term was replicated. The leader of term 1, which held an uncommitted write to the same session, then won term 3. Its
write had taken the version, so the copy did not apply. Tentative records do not count in elections, hence the first
part of step 5. The product already commits such an entry before it serves.

Each of the 17 rules has a mutation that the search refutes:

| Without the rule | Shortest counterexample |
| --- | --- |
| An epoch is used once | Two requests have copies for one version, and the replay takes the one that was not acknowledged |
| The leader must answer | Two copies complete a commit that the leader's reads do not see |
| Equal terms; collection raises the term; collection from a quorum | A follower acknowledges a copy that the collection misses |
| Named voter; no pending membership change; propose, and collect, before a change | A learner or the removed voter holds the only other copy |
| A refusal is an unknown outcome | The leader answers `buffer_full`, and the next leader replays a copy |
| The leader checks the epoch; the commit raises the version counter | Two commits get one version |
| The leader syncs its own record | One disk holds an acknowledged commit |
| Propose before a read | A read misses an acknowledged commit |
| The replay checks the epoch | A deleted commit reappears |
| A copy is dropped only when an applied entry revokes it | The entry is overwritten after the copy is gone |
| Commit in the new term first | The counterexample above |

## What was built

On top of `ea17c28`: `client.Options.TwoHop`, `qcommit bench --two-hop MODE --prime-sessions`, the wire format, epochs
in the SDK, tentative WAL records with real syncs, steps 1 to 4, and the fallback to three hops. Flush and compaction run.

| Mode | Behavior |
| --- | --- |
| `eager` | The leader proposes each commit at once |
| `deferred` | The leader proposes 20 ms of commits as one entry, or earlier for a read or a 3-hop write |
| `any-two` | `deferred`, but two followers also complete a commit, whose result the client predicts. Only a bound: it is wrong with a second writer, and reads can be stale |

Not built: step 5; the retention, indexing and erasure of copies; proposing before a membership change or a handover;
tentative records across splits; `flushed` in `stat`; the Python and TypeScript SDKs; simulation and chaos coverage.
A leader change therefore loses acknowledged commits in `38cb384`. Followers also skip payload validation. All of this would
add work, so the figures bound the gain from above.

## Measurements

5 servers and 3 clients of 4 cores and a fake store of 8 (AMD EPYC VMs whose traffic passes through tunnels on their own
cores), 5 partitions, 60,000 sessions. Modes alternate on one running cluster. Each cell has p50/p99 in ms of three runs
of 10 s, merged over the clients. No run had an error or a violation; the final verification read 2% of the sessions.

```
qcommit bench --workload append --rate 30000 --two-hop deferred --prime-sessions --duration 10s \
  --verify-share 0.02 --client-count 3 --client-index I --start-time T --endpoints ...
```

`append` gives each session to one client, and priming grants every epoch beforehand. Over 99% of the commits took two
hops, except with `eager` (88%; the leader's ordinary response or the 3-hop fallback completed the rest).

First set of VMs: idle round trip p50 1.6 to 2.5 and p99 2.9 to 5.4 ms, mean sync 0.6 to 1.3 ms, and 3 to 28% steal time on the worst VM of a run.

| Load | Default | `deferred` | `any-two` |
| --- | --- | --- | --- |
| `append`, 1,000/s | 4.7/13.4, 4.5/9.0, 4.1/7.6 | 3.7/16.0, 3.4/7.4, 3.6/9.5 | 2.9/5.2, 3.3/8.8, 3.0/5.9 |
| `append`, 10,000/s | 5.1/15.0, 6.3/23.2, 5.3/12.7 | 3.7/15.5, 4.4/12.2, 3.6/12.5 | 3.2/11.8, 3.7/8.7, 3.2/11.3 |
| `append`, 30,000/s | 6.2/43.8, 6.0/21.6, 7.3/20.7 | 4.7/21.4, 5.8/20.5, 6.1/24.3 | 4.4/14.8, 4.5/12.9, 5.3/18.8 |
| `remnant`, 30,000/s | 8.9/29.2, 7.7/19.3, 9.5/28.9 | 9.3/31.4, 9.8/31.2, 9.5/26.4 | |

`eager` at 30,000/s gave 6.3/42.2, 7.1/22.1 and 8.3/41.7, and fell behind in two runs. So at that rate the saved hop gains
nothing by itself; the gain needs the larger Raft entries that it permits. Servers were 27-33%, 56-60% and 63-64% busy by
default at the three rates, and 22-28%, 47-48% and 58-61% with `deferred`.

Second set: idle round trip p50 1.4 to 2.3 and p99 2.3 to 4.0 ms, steal time at most 6%. One VM with 4.3/10.5 was replaced first.

| 30,000/s | p50/p99 | Server, client CPU | Server, client packets/s | Mean sync (ms) | WAL per node (MB/s) |
| --- | --- | --- | --- | --- | --- |
| `append`, default | 6.2/15.2, 6.6/18.6, 6.5/19.2 | 65%, 51% | 58,000, 27,000 | 0.9 | 24 |
| `append`, `deferred` | 4.4/13.7, 4.2/14.5, 4.6/17.4 | 56%, 57% | 34,000, 45,000 | 0.65 | 44 |
| `append`, `any-two` | 4.2/11.8, 3.8/11.6, 4.1/12.1 | 56%, 56% | 33,000, 45,000 | 0.65 | 44 |
| `remnant`, default | 7.3/23.7, 8.3/30.1, 7.2/19.3 | 68%, 59% | 54,000, 27,000 | 1.0 | 20 |
| `remnant`, `deferred` | 7.9/23.7, 9.8/32.0, 8.6/35.1 | 69%, 61% | 49,000, 40,000 | 1.1 | 34 |

Packets are those sent by all servers or all clients. In `remnant` about 70% of the commits were sent with an epoch, and 32
to 35% of all commits took two hops. With N clients that write at random, the previous writer is the same one for 1/N
of the commits. The rest take three hops beside 70% more WAL bytes, and force the leader to propose at once. A p99 can gain
only when more than 99% of the commits hold their epoch.

Loopback, `append`, on one VM of 8 cores: 2 per node, and 2 for the client and the store together. It is short of CPU
from 10,000/s on, and its sync time was not recorded. Every run has a new cluster.

| Rate | Default | `deferred` | `any-two` |
| --- | --- | --- | --- |
| 1,000/s | 1.5/8.0, 1.6/7.3, 1.5/6.4 | 1.4/8.0, 1.4/7.4, 1.3/7.4 | 1.2/2.4, 1.3/2.6, 1.4/2.8 |
| 10,000/s | 1.4/9.7, 2.0/12.1, 2.0/17.3 | 1.2/8.9, 1.8/14.4, 1.7/12.2 | 1.2/7.4, 1.6/16.6, 1.6/23.0 |
| 30,000/s | 1.6/18.7, 3.0/58.4, 3.6/57.3 | 2.8/81.9, 3.1/228, 2.9/48.1 | 2.3/27.5, 2.6/107, 2.3/28.8 |

## What limits p99 between these VMs

All figures are from the second set, with the default path and `remnant`.

- **The loaded round trip.** A TCP echo of 600 bytes between a client and a server, beside the load, has p50 2.1 to 2.3 and
  p99 7.3 to 8.5 ms. Two hops and a sync use up 10 ms without any queue. A sleeping thread wakes 1.2 to 1.8 ms late at p99.
- **Iterations, not commits.** At 15,000/s (5.6/13.1, 5.5/13.1, 6.1/17.2) the servers send as many packets as at 30,000/s, switch
  context as often (about 420,000 times a second in all) and are 64% busy instead of 68%. Batches shrink until the CPU is used
  again. qcommit takes 1.1 cores of a server, 24% of it in system calls; the kernel and the tunnels take the rest.
- **The load generator.** Its scheduling lag has p99 4.5 to 8.9 ms, against 1.3 in `append`. One goroutine per client builds and
  compresses every commit, which takes 40% of a core outside the bursts.
- **Store traffic** is a smaller part. With the store down: 7.2/21.8, 6.8/16.6, 6.9/18.0.

A wrong turn: we first ran these ablations with a new cluster for each run. Nodes that are a few seconds old gave p99 33 to
52 ms with a store that was down or throttled, a WAL on tmpfs or a lower process priority alike, falling to about 20 ms
within 10 s. Those runs support no comparison. One partition instead of five gave 20/221 in one of them.
