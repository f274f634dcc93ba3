# Session IDs and pending erasures

## Session IDs

A flush wrote its session table and its deduplication table into one file, which stayed until the records expired: never
in an idle partition, and after the deadline if the window is long.

| Option | Result |
| --- | --- |
| Always a second file | 4 PUTs per small flush instead of 3, for every user |
| Expire sections in every idle partition | A store write 5 minutes into each idle period |
| Expire them while idle only after a delete, and use a second file only if the window is too long | Chosen |

The wrong guess was that this needs no new edit. A scenario that shortens the deadline of a running cluster then waited an
hour for the shared files. Such sections are now copied, by the first edit of log entry version 3.

The search for IDs in the simulation found one more holder: a paced scrub step kept a replaced tree, and so its local
files, for 4 s with a deadline of 10 s. Canceling long steps would stop the scrub's progress, so the files are unlinked
while they are open.

## Status

A partition knows only its own manifest. A silent node and a split's other half hold bytes long after that is clean, and
must be remembered across restarts, so the cluster map has one time for each. It changes once when a removal is pending
anywhere, and once when the holder is clean. Recording which node ever had which partition would be more exact, but the
operator's action is the same.

For running nodes the status uses the bound that the log and the cache already keep, a quarter of the deadline of running
time. It therefore ends later than the erasure. A decommissioned node is switched off at once, so it observes its segments
instead. Its first version did not sync the directories, and a power loss brought an index file back.

A node at first kept that quarter only in memory. Once the disk cache survived restarts, a restart ended the pending status
while a cache file still held the message, for up to 3/16 of the deadline. The node now records in its log whether any removal
is pending. Assuming one after every start would need no record, but would report erasures in a cluster without removals.

That quarter was only an assumption for the log. In seed 9100155 at `f95e81d`, a disk stall and slow reads outlasted it, and the status
ended with the message still in a segment. A running node now also observes its segments, as a decommissioned one does.

Reports are up to a second old, and a script asks for the status milliseconds after its delete. Reporting sooner only
narrows that race, so a status without a pending erasure is confirmed by a probe of each reachable node.

## Short leaderships

The collector waited 5 s for readers before each delete, and an election restarted that wait. It now skips the wait after
half of the deadline, and leaderships of 1.5 s suffice for a small partition. One merge of the index must still fit into
one leadership: a merge that resumes under another leader would need objects that survive the fence.

The check of each removal under load missed a deadline of 10 s in 1 of 40 seeds, without any fault: two splits each
discarded the delete list just before its collection. The search for orphans now deletes an ancestor's keys as soon as they
are listed, and 120 of 120 seeds pass.

## Frequent splits

A partition's record had one time for all its ancestors, which advanced only if the partition was clean at a split. With splits
1 to 7 s apart, the leftmost partition never was, and the status reported `erasure_overdue` after 40.1 s with no late byte.

| Option | Result |
| --- | --- |
| Delay splits for the ancestors' deduplication files | It hid the error, and only with a long deduplication window. Removed. |
| Advance the time to that of the oldest ancestor in the manifest | It forgets an ancestor whose deletion fails. Now a planted bug. |
| Also count the ancestors that the last successful search has left | Chosen |

The controller's leader keeps the time of each ancestor in memory. A new one does not advance a record until it has seen the
ancestor split, which errs toward an alarm.
