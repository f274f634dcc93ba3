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

## Limits

A read of an uncertain session that stops before its end returns the older messages, although the session may have
been deleted. That is also how an operator inspects it. Leaves below an unreadable interior block are not searched for.
