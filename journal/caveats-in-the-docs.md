# Caveats in the docs that describe a loss or a leak

The reviewer of the docs listed 14 by reading. Two are fixed: the 0.3.0 cursor of a prefix delete, and the drift allowance of old connections.
Five belong to rows of the README's known issues. The seven below have not been reproduced, and no fix has been attempted. The last column is
the reviewer's judgement.

| Caveat | Possible fix |
| --- | --- |
| A request without `commit_id`, or one that is sent again over 30 days after a removal, applies again | None: it equals a new request |
| A restore does not notice a manifest that was lost with its copy and all later index files | None from the bucket alone |
| `extract` prints a session that 0.3.0 has erased, or one that was replaced after a restore had dropped its creation | For the second: skip and report it |
| A rolled-back disk that boots over 1,000 times before a witness record is read passes as current | Treat the overflow as a missing proof |
| Set-aside WALs, retained or unreadable objects and quarantined backup extents outlive the erase deadline | None that is safe: each may be a last copy |
| The hash of a deleted session's ID stays for 30 days, and a guess can be tested against it | A keyed hash, with its key outside the bucket |
| A crash while a removed file is overwritten leaves its blocks on the device | Rename, overwrite, unlink, and resume at the start |

Three more suspected losses come from reading the code:

- A revoked node whose read of its witness record fails may delete the last copy of a commit ([details](bug-returning-nodes-delete-excluded-logs.md)).
- A voter that missed a shutdown's announcement keeps its disk proof before its sync ([details](bug-hung-disk-withholds-rejoin-report.md)).
- `contextStrategy: "replace"` may attribute a rejected run's compaction to another paused run ([details](bug-omitted-summary-loses-question.md)).
