# Applying unflushed changes conditionally

## Problem

`extract` printed messages as export lines and removals as a list, which the operator repeated by hand before `import --continue-sessions` appended at the
next index. Five earlier fixes had each added an inference about when that is safe, and testers then found six more losses and wrong answers. All had one cause:
the comparison was made with the bucket, at the time of the extraction, and the requests had no condition.

## Invariant

An extracted change is applied by a request that is conditional on the state which it follows, or it is reported.

A restore keeps the versions of the restored state, so the head in the bucket gives the condition. `extract` accepts that head as the base if it is the result of one of the
logs' writes, or if it precedes them and has the messages that they keep. Any other head is a conflict. That replaced the separate rules for later truncations,
trims, metadata and second creations.

## Options

| Option | Result |
| --- | --- |
| Add `--expected-version` to the manual commands | Rejected. The truncation and its replacement would still be two commits, and a closed session cannot take the second. |
| Replay each write of the log | Rejected. It stores messages again that a later write has removed, and an interruption leaves them readable. |
| One commit per session | Rejected. All messages would get one time, also after an outage of hours, and a change above the limits of a commit needs several anyway. |
| One commit up to the last removal, then one per write | Chosen. No removed message returns, and each state is one that the session had. |
| A new command that reads the logs and writes to the cluster | Rejected. The old disks and the new cluster need not be reachable from one machine, and the operator could not review the file. |

An interrupted import has to recognize its own progress:

| Option | Result |
| --- | --- |
| A fixed commit ID for each step | Works only within the deduplication window. Used only for a creation, where version 0 cannot tell "never created" from "created and deleted". |
| The step's original time, indexes, state and messages | Chosen. No commit of a client has that time. |
| Continuing after a delete step if the session is missing | Rejected. A client's delete looks the same, and the recreation would undo it. This is the only interruption that needs the operator. |

## Costs and limits

- A session that a client has changed in any way is reported, also after a mere change of metadata, to which the import used to append. `--prefix` saves its messages.
- Messages before a session's last unflushed removal get the time of that removal.
- A cluster that was filled by `export` and `import` has other versions, so it takes only the new sessions.
- A session that the logs create looks like one that a client has created and deleted since. `--include-new-sessions` remains the operator's statement that none has.
- A cluster that is not finalized stores no original time, so an interrupted import reports the session instead of continuing.

## Test

The model draws a history of one session, a checkpoint, a bucket before or after it, interruptions before and after each request, and writes of clients. Of its 1,500 seeds, 802
end with the change applied, 374 with a client's state kept, 314 skipped by `extract`, and 10 reported after an interrupted recreation. The simulation requires after each random restore that
`extract` skips no session, and that its steps give the acknowledged messages.
