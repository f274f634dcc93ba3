# The table of tokens and policies

## Problem

A token was issued by copying `tokens.json` to every node. It failed for its first second, and a revocation took effect on each
node whenever its file arrived. A platform needs 100,000 tokens and as many policies, each change in effect everywhere when its call returns,
also while a node is down, and without a clock in the proof.

## Where the table lives

| Option | Result |
| --- | --- |
| In the controller's Raft snapshot | Rejected. Each checkpoint would put 17 MB through the event loop and the WAL. |
| In the cluster map, whole or as its last changes | Rejected. The map goes to every node with each change of a leader. |
| A set that nodes merge without consensus | Rejected. Unique names and conditional changes of policies need one order. |
| Raft holds only the version | Rejected. A committed version could lose its content with one disk. |
| **Raft holds only the newest batch** | Chosen. Each node keeps the whole table in a file, and the bucket has a snapshot and one batch. |

In memory the table is a sorted, immutable base with a hash index, and an overlay of at most 256 KB. Neither has pointers, so the collector
does not scan them. A change copies only the overlay, in 0.2 ms at 100,000 tenants. Finding a session's policies takes 174 ns and no allocation.

## When a change may return

The controller's leader commits a batch, sends it to every node, and then makes each record it durably as its *minimum version*. Raft frames and the
replies to reports carry that minimum. A node whose table is below its minimum answers `unavailable`, and fetches the table from a peer.

| Option for a node that does not answer | Result |
| --- | --- |
| Wait for it | Rejected. One dead node would block every revocation. |
| Leases | Rejected. A paused node outlives its lease. |
| A majority of each of its partitions records the minimum | Not enough. A stale leader's entry that a follower had already appended would still commit. |
| **Evidence for each partition** | Chosen. All voters have recorded the minimum, or a majority has, in one term and under a leader that has it too. |

A stale leader then confirms no read and commits no write without a frame that tells it the minimum. A gateway is not a voter, so it forwards a reference
to the token, and the leader checks that again. A request carries the version that authorized it, because a node can win an election between the check and the proposal.

A stale node must not call a new token invalid either, because clients do not retry that. A token therefore ends with the version that issued it, and
a node that is behind that version answers `unavailable`.

## Restores

A revocation returns only when the bucket has it. An issue does not wait, because its loss denies access and grants none. A backup cannot know later
revocations, so its restore takes the tokens from the backed-up store, and refuses to guess if that is gone.

## Retries

The cluster stores no token, so it cannot repeat one after a lost response. The token is derived from a secret of the caller and a stored random salt.
Without the salt, a delayed attempt would have revived a revoked token. For the same reason the SDKs revoke by a token's ID, which a dry run returns.

## The old file

`tokens.json` stays valid on each node that has it, so a rolling upgrade and a rollback change nothing. The controller's leader mirrors its file into the table.
Importing only the changes that a node observes was rejected: a replaced disk forgets what it has observed. A file's token that the API revokes leaves a permanent tombstone.

## One client for many tokens

Connections for each token would need 100,000 of them. A request carries its token instead, which costs a node one SHA-256 and one lookup. Queues, credits and subscriptions are keyed
by that token. Metrics are not: all issued tokens share one label. A node of 0.4.0 would ignore the field and use the connection's rights, so the SDKs send it only to a finalized cluster.

## Bugs that the tests found

- Subscriptions were submitted without the token of `WithToken`, and so had the connection's rights. Now only a view with a token can submit a call.
- A joining node had no origin ID yet, took a new token for one of another cluster, and refused it. The simulation found this in its 8th seed.
- After all disks returned to a snapshot, the next change replaced the bucket's newer table and revived a revoked token. A leader now first compares its log with the bucket.

## Measurements

Three nodes with 4 cores each ran on a shared machine, with 100,000 tenants in a table of 17.4 MB. An issue takes 3 to 4 ms at the median. A revocation takes 125 to 168 ms, because it waits for the store.

| `fleet` | One token | 100,000 tokens | With two quotas each |
| --- | --- | --- | --- |
| CPU per commit at 80,000/s, us | 108.3, 103.4, 104.8 | 108.4, 110.4 | 108.7 and two collapses; on a later build 107.6 and 114.0 |
| Commits/s with 150,000/s offered, one run | 94,800 | - | 10,600 |

In the collapses at 80,000/s, a periodic scan of all waiting tokens held the admission queue's lock for most of the time. That scan is now bounded.
**An overload that is spread over many tokens still collapses.** Credits and early refusals are per token, so they probably never engage when each token has about one waiting request.
