# Versions across restores

## Problem

A restore kept every `rewrite_version` and added the constant 2^40 to the version counter. `recover` added nothing. On
`51fb73e`, `TestNoVersionOfLostHistoryIsValidAfterRecover` commits with the version of a lost commit, and after a restore
a page has the `rewrite_version` of the lost history. Caches and watches therefore continued across two histories.

## Options

| Option | Why not |
| --- | --- |
| Rewrite every head | It uploads the whole index at each restore. |
| A history ID in requests and responses | Released SDKs would not check it. |
| Derive the history from the high bits of the counter | With 2^40 versions per history, 13 bits remain, so two restores of one backup collide once in 8,192. |
| Start at the wall clock's microseconds | It orders unrelated restores, but only with correct clocks. A jump that also covers the unpublished versions runs ahead of the clock, and the order is lost again for the next restore. |
| Raise `version` as well as `rewrite_version` in reads | Reads would disagree with exports and deduplication records, and it gains nothing: the restored version names the same messages in both histories. |

The manifest has one number, `history_version`, which is the floor of the counter and of every reported rewrite version.
Its random range trades collisions against the length of a chain: 2^43 gives 10^-13 and at least 850 restores.

## Recovery

The first plan appended the entry inside `ForceMembership`. That writes the membership and the entries as two records,
and a crash between them would leave a forced group with its old history. Instead, a leader that finds itself the only
member proposes the edit first.

The first implementation had its own entry kind and version. A replacement node of the previous release could then never
have joined, so a recovery during a rolling upgrade would have stalled. A field of the manifest edit is ignored by such a node.

It also refused reads until the edit was applied. A planted bug showed that this was redundant, because a barrier
waits for every earlier proposal.

## Cost

Every watch ends once after a restore, also on sessions that lost nothing. The cluster cannot know which did.
