# Backup

## Problem

The bucket has the only copy of flushed messages, and a wrong `delete --prefix` is erased from it within a day. A copy by a
generic tool is refused by `init --restore` if the cluster was running: replaced objects are deleted 5 to 65 s after a merge.

## Options

Only the last was built, so the costs of the others are reasoned, not measured.

| Option | Why not |
| --- | --- |
| An export as the backup | Never incremental, and an import loses versions, times and remembered requests |
| Pin a manifest in the cluster | A forgotten pin stops erasure, and the backup would need the nodes |
| A complete bucket per backup | 4 TB a day makes each copy larger than all increments together |
| Server-side copies | They need one provider, and the check must read the bytes anyway. They would save half of the downloads and all uploads. |
| **Shared objects, and one record per backup** | Keys are never reused, so a key that exists in the target needs no copy |

## Decisions

- **Follow the manifests.** When an object is gone, the partition continues with its newest manifests. Finished runs are
  remembered, and the other runs of the failed attempt still finish, so each attempt has less to do. A first backup under load
  copied 2.87 GiB to hold 2.45; one without load copied 2.67 to hold 2.56. The price is that partitions differ in their instant.
- **Verify the target after the copy**, by the extents' checksums. That finds damage of the source too, which a comparison of
  both sides would miss, and it does not lengthen the race with the collector.
- **Trust objects, not only runs.** An erasure rewrites the index of old runs daily and keeps their objects. With trust by
  run alone, each backup would read all history.
- **Damage does not stop backups.** One lost object would otherwise leave all later data without a copy. The backup is marked,
  and a prune keeps an older one that may have the lost messages.
- **A restore writes no cluster marker.** With one, `init --restore` would ask for `--force`, or search for the original nodes.
  Without it, manifests of two generations would be misread, so a backup refuses a source in the middle of a restore.
- **Leases by write, then list**, as for `init`, because the store need not have conditional PUTs. Backups share the lease, so a
  killed one resumes at once.

## Deletion without trust in a clock or an absence

A backup whose clock was a year ahead counted as the newest, so `--keep-last 1` deleted the real ones. After the records were lost,
a prune deleted every object. Only the chosen options were built; the others are reasoned.

| Question | Option | Result |
| --- | --- | --- |
| Order | An ID of at least the previous ID plus 1 µs | Does not repair existing backups, and the IDs are wrong for a year |
| | A sequence number in the record | A corrupt record has no order, and a lost one leaves no trace |
| | **The manifests' log indexes, then a sequence number, in a second key** | Existing records have the indexes too |
| Age | Relative to the newest backup | The same machine usually makes the backup and the prune, so this is one clock |
| | Commit times of the cluster | They stop in an idle cluster, whose deleted data would then stay |
| | **The smaller of the local age and the store's** | Needs `LastModified` of the listing. Leases use only the store's age. |
| Late lease PUT | A short lease, and a wait | A store outage of a minute would end a long backup |
| | A marker of the release | Its PUT fails in the same outage |
| | A marker of the acquisition | Both PUTs can be repeated late |
| | **Both markers** | Two more PUTs per command |
| Plaintext in a quarantined object | Delete the backup's copy | It can be the only intact one |
| | **Zeros outside the needed extents** | The one case in which a key gets new content |
| Last intact backup | Keep it always | Kept deleted data forever after one lost flush |
| | **Keep it if it has an index of a lost extent** | That is the case after the loss of a merge's output |
| Abandoned source | Contact the nodes | A backup needs no node, and may not reach one |
| | **A note of the restore, and a source that no longer changes** | An idle cluster needs one confirmation after an unmarked drill |

## What the tests missed

Of five planted bugs, one survived at first: treating a run as current while its file remains for a deduplication section. Its
collected objects then count as lost. The test at every source call now has a merge without an erasure.

That test's larger input found a real bug: the prune looked up sizes in an `ObjectSet` while iterating it, which sorted it and
skipped objects that should have been erased. Repeated runs found that both halves of a split copied their shared objects.

## Not built

- Original times in `restore-sessions`. The commit request would need a time, and retention a rule for it.
- Protection against a prune's DELETE that takes effect very late, after a later backup has adopted that object of an interrupted
  one. The next backup's listing finds the gap.
