# Restoring with a damaged index

## Problem

One missing index or deduplication file prevented the restore of every partition. The check read only object tables, so it
could not see a corrupt page elsewhere. A restore now reads every index file once.

A lost run can have held any change to any session, including a delete. Data objects do not help: they have no session
IDs and no removals.

## Options

| Option | Why not |
| --- | --- |
| Drop the run | Deleted sessions return, older states are served as current, and newer runs have gaps that stop merges. |
| Keep only what `export` trusts | The lost file of one 10-second flush would destroy every idle session of its partition. |
| A "damaged" flag in the head | Reads, merges, purges, the scrub, exports and backups would each need a new case, and the format a new version. |
| Merge all runs into one repaired run | The run would be as large as the partition. |

Only the damaged run is rewritten. Substitute entries refer to a quarantined object that never exists, which every
component already handles. A session whose last state is unknown gets one unreadable message at its end. Its older
messages stay stored, and a truncation accepts them.

A newer entry with the same rewrite version as an older one proves that the lost entry replaced nothing. That saves
sessions that `export` skips.

The unreadable message alone was not enough: with `limit` 1, 7 of 7 deleted sessions returned their first message. The manifest
now lists the rewrite versions of uncertain sessions, and a read refuses their older commits. That costs other reads a search
of an empty list, where resolving each session's last extent would have cost index reads.

A partition without a manifest first started empty, and the search for orphans then deleted its objects, also when an older
manifest was intact. Copying them elsewhere would take as long as the partition is large, and a field of the manifest would
need a command that clears it. An empty marker in the bucket needs neither.

## Limits

The loss of only the newest manifest cannot be detected while an older one has not been collected. Leaves below an unreadable interior block are not searched for.
