# Cold starts and copies

## Problem

These were found on three real processes with default settings, after the log was already compared with the bucket.

| Steps | Before | Now |
| --- | --- | --- |
| Two disks return to snapshots that are newer than the last flush; the intact third starts 6 s late, under load | 60 of the 60 later commits lost, a delete undone, no problem in status | Nothing lost |
| The same, 30 s late | The same | Status names the third node's log, and `extract` returns the 60 commits and the delete |
| Copies of all disks start beside the cluster, with new or the same advertised addresses | Two or three original nodes retired, in 5 of 5 variants. The cluster stayed down after the copies had stopped. | The cluster is unaffected |
| One node restarts with `--store` on a copy of the bucket | 6 of 20 new sessions were flushed only to the copy, with no problem in status | The node exits |

## Two recent snapshots

The first defense retired a leader whose log ended before a follower's commit index. Under load the new log passes that
index within moments.

| Option | Result |
| --- | --- |
| A witness record every second | Narrows the window from a flush interval to 1 s, for a GET and a PUT per node and second. Not built. |
| Always wait for the third voter | A power loss that destroys one node would need an operator. |
| Wait 10 s, only if both voters have restarted | Chosen. Such a start takes about 9 s longer if the third stays down. |
| Keep every overwritten entry | Each crash of a leader under load would be reported. |
| Keep the log if a committed entry is contradicted | Chosen, because that is a proof. It needs the commit index on disk, so a replica stores it after 1 s without a commit. |

With that record, a follower on a full disk stayed behind in 4 of 300 seeds. Omitting it on a full disk changed nothing:
it had only moved the end of the log to the end of the active segment, which nothing reclaimed. Such a log now rolls.

A snapshot hides where the histories parted. A cold start therefore skips 1,000 terms, and checkpoints list the first entry
after each such gap. The gap also keeps the new leader from reusing a term of the lost history.

## Copies of disks

A peer recorded the position in any frame with the right node ID, and reported it to the original, whose disk lacked that
boot. The existing scenario missed this, because its copy was isolated. A peer now ignores another boot of a live node, and
records a position only after the token exchange. A node at a new address first looks for itself at the old one. If it
reaches no running node, it asks through the store, which takes at least 4.5 s. After a move of all three nodes they
were ready in 14 s.

Copies with the same addresses in another network look like a restart of all nodes. Asking through the store at every such
restart would add 4 s to it, so only the comparison with the manifests stops them.

## A copy of the bucket

It has the same marker, and the same manifests for idle partitions. Followers took the missing index files from the leader,
so nothing failed. A starting node now writes an object that a peer must find: one PUT and one DELETE per start. Its first
publication waits up to 3 s for the result.

## A recovery that timed out

In seed 1988 of `b7dda36`, three old disks retired and joined the old cluster again, without a map or a replica. Every call of
`recover --from-bucket` then exceeded the simulation's timeout of 20 s. We blamed the empty cluster, which was a wrong guess:
a scenario with that state recovers. The calls spent their time reading the object tables of the runs, one GET after another.
With 16 runs at once, the check of that bucket takes 7 s of virtual time.
