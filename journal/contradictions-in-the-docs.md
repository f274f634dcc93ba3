# Contradictions in the docs

A list of all promises showed 18 pairs of statements that disagreed. Each was compared with the code.

| Subject | What the code does | Resolution |
| --- | --- | --- |
| 1. Clocks and prefix deletes | Compares only versions | Removed the clock's effect |
| 2. Default partition count | Two to four per node, and one above 250 nodes | Corrected the proto comment |
| 3. A late retry of an append | Always refuses it only after the removal of its own messages | The guarantee now equals the API's table |
| 4. Exports after a lost manifest | Prints the older state. The exit status was 0 for a backup. | [Fixed the status](bug-outdated-backup-verifies.md), and made the guarantee exact |
| 5. What erasure removes | Keeps ciphertext without keys, and the hashes that recognize replays | The API page says so |
| 6. An erase deadline below two flush intervals | Caps the flush interval at a quarter of the deadline | Removed the exception |
| 7. "Deleted messages never return" | A restore or recovery of an earlier state returns them | The README and the guarantee say so |
| 8. Errors with an unknown outcome | `IncompleteDeleteError` is an `OutcomeUnknownError`. Python's cancellation is none, and `settings set` did not always report one. | [Fixed `settings set`](bug-settings-set-hides-unknown-outcome.md), and named the other two |
| 9. TypeScript timeouts | A write that has succeeded waits for earlier ones, to keep the order | Named the exception. A timeout would hide a known success. |
| 10. `rewrite_version` | Also changes at a restore or recovery, and can then exceed `version` | Corrected the proto and TypeScript comments |
| 11. `retired-wal-*` | Deletes it in the same cluster, and keeps that of another | Both pages name their case |
| 12. Flags from variables | Ignores variables that would select or confirm a deletion or a change of settings | Listed the exceptions |
| 13. A restart in a store outage | Waits 2 s for the marker and 3 s for the manifests | Both pages say 5 s |
| 14. A full index | Also refuses larger metadata | Added it to the architecture and the proto comments |
| 15. Downgrades | An older binary cannot read newer formats, and status reports `node_outdated` | The changelog excludes them without conditions |
| 16. One cluster per bucket | Cannot fence nodes that reach neither the store nor their successor | The guarantee names its exceptions. A lease would stop commits in every store outage. |
| 17. Prefix deletes and recreated sessions | [Keeps them](bug-prefix-delete-removes-new-history.md) | The fix had already removed the weaker statement |
| 18. Expiry of a queued request | At three quarters of its timeout | All pages say so |
