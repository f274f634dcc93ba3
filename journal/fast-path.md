# A commit that waits for any two replicas

**Rejected.** It lowered the p99 by a factor of 1.25 on 100 VMs, did not lower it on 15, and overloaded 5.

## Problem

Between VMs, whichever leader is slow at the moment sets the p99. The [first attempt](two-hop.md) still waited for the
leader, and wrote each payload twice.

## Design

`QCOMMIT_EXPERIMENT_FAST_PATH=1` turns the prototype on in nodes and Go clients.

1. The response to a read or a commit carries a *grant*: the term, a counter, and the version and first index of the next
   commit. It is only in the leader's memory, and costs no message or log entry.
2. The holder sends the commit to all replicas. Each syncs a *copy* in a side log of its WAL and votes. Any two votes complete
   the commit. The client computes the result and its next grant.
3. Some 20 to 100 ms later, the leader orders the commits by reference. Reads and the flush take the payload from the side log. A
   follower that lacks a copy fetches it before it acknowledges the entry.
4. Any other read or write first revokes the grant at a quorum and collects that quorum's copies. That round has no sync, and
   replaces a read's barrier. A leader evaluates a commit with an invalid grant as an ordinary one.
5. A new term ends all grants. Its leader collects a quorum's copies, and takes the newest grant's for each version.
   Revocations are not durable, so a restarted follower refuses all earlier grants.
6. A client requests grants only while its commits often follow its own last request to the session.

It cannot help `fleet`. With two concurrent writers and any two of three replicas as a quorum, the survivors of one failure
can each hold another commit for the same index, and cannot tell which was acknowledged.

## Local runs

One run each, on 5 nodes of 2 cores, with 1 ms added to each round trip and 2 ms to each sync. The machine had a load
average of 30 to 90 on 32 cores. **The latencies support no comparison.** No run had a violation.

| Load | Path | Fast commits | p50/p99 (ms) | Failed | Node CPU (s) | WAL (MB) |
| --- | --- | --: | --- | --: | --: | --: |
| `whole-turns`, 10,000/s | Fast | 99.7% | 6.7/35 | 0 | 60 | 780 |
| | Current | | 5.9/145 | 0 | 72 | 814 |
| `fleet`, 10,000/s | Fast | 0% | 7.5/28 | 0 | 71 | 784 |
| | Current | | 5.9/9.2 | 0 | 62 | 804 |
| `turns`, 10,000/s, a kill | Fast | 93% | | 175, all in the warmup | | |
| | Current | | | 22,491 | | |
| `turns`, 8,000/s; kill, pause, rolling restart, lost disk | Fast | 85% | | 18,082 | | |
| `fleet`, the same | Fast | 0% | | 0 | | |

At 15,000/s both paths were overloaded. Without delays, `turns` at 8,000/s had 97% fast commits and no failure through a kill.

`turns` continues a turn without a read at the start of a run, and when its session or client is replaced. Those commits
have no grant. `whole-turns` starts a new turn there.

## Between VMs: rejected

`a440f32` holds the prototype. It had to lower the p99 of `turns` by a factor of 1.5 on both 15 and 100 VMs. Each figure is the p50 of all
commits and the p99 of the median client machine, in ms, at 30,000 commits/s from 1,000 clients. Each is one run of 20 to 45 healthy
seconds, and both paths ran in turn from one binary.

| VMs | Load | Current path | Two hops | Gain in p99 | Only messages and syncs, two hops |
| --- | --- | --- | --- | --: | --- |
| 100 of 2 cores | `turns` (96% fast) | 5.3/16.8 | 3.6/13.4 | 1.25 | |
| | `whole-turns` (99.7% fast) | 5.5/16.8 | 3.4/10.0 | 1.68 | |
| | `fleet` | 5.6/19.2 | 5.9/18.6 | 1.03 | 2.6/6.9 |
| 15 of 4 cores | `turns` | 6.7/25.6 | 6.8/22.7 | 1.13 | |
| | `whole-turns` | 7.6/21.4 | 6.5/23.2 | 0.92 | |
| | `fleet` | 7.3/19.1 | 7.0/17.4 | 1.10 | 2.9/7.6 |

- It pays only where nodes have CPU time for three times the client packets. At 300 commits/s per node they do. At 2,000, a VM was 66%
  busy instead of 44%, and the saved hops were gone.
- The 4% of commits without a grant are enough to set most of the p99.
- Wrong guess: that such commits would hardly notice a failure. After a kill on 15 VMs, p99 was 156 against 20. On 100 VMs, 765 requests
  failed against none. That is the prototype's recovery, which was not tuned.
- It does nothing for `fleet`, so even a shipped version would leave that at 19 ms.

Three more alternating pairs of `turns`, each with 22 healthy seconds and then a kill:

| VMs of 4 cores | Path | Healthy | p99 from 2 s after the kill | Failed requests |
| --- | --- | --- | --- | --- |
| 15 | Current | 6.0/14.7, 6.5/14.3, 7.5/17.2 | 15.7, 15.6, 18.8 | None |
| | Two hops | 5.1/16.3, 5.8/15.7, 5.5/16.1 | 18.0, 28.0, 25.9 | None |
| | Only messages and syncs | 3.0/8.9 | | |
| 5 | Current | 9.7/35, 11.1/36, 10.4/29 | 76, 62, 126 | None |
| | Two hops | 27/811, 24/836, 22/762 | Failures | 48,262; 41,522; 110,225 |
| | Only messages and syncs | 8.2/23 | | |

One pair of `fleet` on those 5 VMs had 16.0/67 on the current path and 15.2/58 with the prototype, which it does not use.

It may be worth another look on a network whose packets cost a tenth as much.

## Direct acknowledgment: removed

On those 15 VMs, alternately. `c7bcf99` removes it, with 1,300 lines.

| Load | With | Without |
| --- | --- | --- |
| `fleet`, 30,000/s | 7.3/17.7, 8.0/24.8, 6.6/18.4 | 7.3/19.1, 6.7/20.2, 6.4/15.3 |
| `turns`, 30,000/s | 7.0/21.9 | 6.7/25.6 |
| `fleet`, 5,000/s | 4.8/12.7 | 5.6/14.7 |
| TCP segments/s of one node at 30,000/s | 70,000 to 77,000 | 53,000 to 59,000 |

It won by 0.8 ms at a sixth of the load, for Go clients only, and did not win at the full load.

## Not built

- Python, TypeScript and gateways. Commits that are pipelined, large, truncating or have the caller's ID take the current path.
- `stat`'s `flushed` can be wrong, because versions no longer order the commits of different sessions.
- Rolled-back disks, cold starts, `extract` and `recover`: they ignore copies. A membership change collects none first.
- A copy that nothing resolves is dropped after a minute, which depends on a clock.
- Nodes trust a client's grant, and a forged one can stop a leader.
- Grants and revocations do not expire within a term. A restart loads the whole side log into memory.
- Every read revokes, so a second reader ends the fast path. Long polls wake only when a commit is ordered.
- Splits, and the erasure of trimmed copies, are untested. There is no model, simulation or rolling upgrade.
