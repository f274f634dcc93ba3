# Holds, read-only prefixes and retention by prefix

## Problem

A platform needs to preserve one customer's data, stop late commits to a deleted account, and expire customers at different ages. Once `set_policy` has returned,
nothing may act on the old policy. Removals come from clients, prefix deletes, imports, restores, two retention scans and the TTL expirer.

## Where the check is

| Option | Result |
| --- | --- |
| In the request pipeline, beside the token's check | Rejected. It would refuse the retry of an applied commit, it cannot tell a `trim_before` that removes nothing, and expiry does not pass there. |
| In each source of removals | Rejected. Six checks, and each has a gap between its check and its delete. |
| In the leader's evaluation of a write | Chosen. Every removal is a write, and its record already says whether it removes anything. |

The check follows deduplication, and is repeated for the record of a large commit, whose fragments can take seconds. The scans look at holds too, but only to save
refused deletes. An expiry by a policy carries the retention that selected it, and the evaluation compares that with the current policies. So the scans may work from a summary
that is a second old, and need no confirmation from the controller.

The tenant table guarantees that no leader evaluates with the old table. A write that was proposed before can still be applied after the return, and a reader
would see a held session vanish. `set_policy` therefore also runs a barrier in each partition of the prefix. A read barrier is not enough, which a planted bug shows.
A change of only quotas skips the barrier and the wait for the bucket: 100,000 such calls take 7.5 s.

## Decisions about the meaning

| Question | Choice | Rejected |
| --- | --- | --- |
| Nested prefixes | All apply | The longest wins: a quota on `acme/team/` would lift the hold on `acme/`. Inheriting field by field still lets a longer prefix raise a quota. |
| A retention longer than the cluster's | The shortest applies, as for a TTL | An override: one rule for all fields is easier to audit, and a cluster without a retention has the same effect. |
| Absent fields | Keep their values | Replacing the policy: a billing job that sets `max_bytes` would release a hold. |
| Metadata under a hold | Cannot be replaced | Allowing it: the old value is erased like a message. |
| Time under a hold | Keeps running | Restarting it would need a write to every session. |

## Delayed attempts

An SDK repeats a request at another node while the first attempt can still sit in a paused one. That attempt could release a hold that was set again meanwhile.
Comparing values fails for exactly that sequence, and a version in each policy must outlive the policy, which would keep a deleted customer's prefix forever. The table's own
version would make all concurrent calls conflict. So 4,096 counters are shared by hash. An SDK reads the counter, sends it as a condition, and starts again after a conflict.
Only a live caller starts again, so a false conflict costs a round trip and a delayed attempt nothing.

## Background work

- **Retention.** One scan at a quarter of the shortest retention would read the whole index four times a second for one tenant with 1 s. The prefixes are grouped by powers of two
  instead, and each group seeks only to its own prefixes.
- **TTLs.** A refused candidate stays at the head of its queue, so one held session would have stopped every later expiry of its run. It leaves the queue, and the queue
  remembers the prefix and starts again after its release.

## Wrong guesses

- The first index of policies was an immutable radix tree (commit 5fd9188a). A lookup among 100,000 prefixes with cold caches took 1.4 µs, and the collector had to scan it. The
  tenant table's hash index has no pointers, and took 0.6 µs on the same loaded machine.
- Two tests of retention timed out, and looked like a stuck scan. A scan first records the monotonic time in the manifest, and that edit waits for a pending flush, which the tests had set to a minute.
- A prefix delete first looked for holds in the table of the node that executes it. A node that had been cut off missed a new hold, and deleted the sessions beside it. It now asks a leader, after a barrier.
