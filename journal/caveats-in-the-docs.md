# Caveats in the docs that describe a loss or a leak

A review of the docs listed 14 such caveats, and readings of the code added six suspected losses. Two caveats were fixed at once, and five
belonged to known issues. The rest stayed unreproduced in release 0.4.0, on the guess that a loss which is only read in the code is unlikely.
That guess was wrong: all six suspected losses were real.

## From the docs

| Caveat | Outcome |
| --- | --- |
| A request without `commit_id`, or one that is sent again over 30 days after a removal, applies again | A limit, because it equals a new request. The fault model states the first case, and the promise of deletion the second. |
| A restore does not notice a manifest that was lost with its copy and all later index files | A limit in the fault model, because the bucket equals that of an earlier time |
| `extract` prints a session that 0.3.0 has erased, or one that was replaced after a restore had dropped its creation | [Fixed](bug-extract-prints-erased-session.md): it skips and names them |
| A rolled-back disk that boots over 1,000 times before a witness record is read passes as current | Reproduced. It depended on disk proofs, which are deleted. |
| Former WALs, retained or unreadable objects and quarantined backup extents outlive the erase deadline | They stay, because each may be a last copy, but each is reported. See below. |
| The hash of a deleted session's ID stays for 30 days, and a guess can be tested against it | A limit of the promise of deletion. See below. |
| A crash while a removed file is overwritten leaves its blocks on the device | Reproduced and fixed. See below. |

## From the code

| Suspected loss | Outcome |
| --- | --- |
| A revoked node whose read of its witness record fails deletes the last copy of a commit ([details](bug-returning-nodes-delete-excluded-logs.md)) | Reproduced and fixed: the forced membership itself shows the revocation |
| A voter that missed a shutdown's announcement keeps its disk proof before its sync ([details](bug-hung-disk-withholds-rejoin-report.md)) | Reproduced. Disk proofs are deleted. |
| `contextStrategy: "replace"` attributes a rejected run's compaction to another paused run | Reproduced. The adapter [no longer infers runs](typescript-adapters-without-inference.md). |
| A restore ignores a manifest copy that names a missing object | Reproduced and fixed. See below. |
| The feed skips a run that was merged with a run without versions | Reproduced and [fixed](bug-feed-omits-messages-before-versionless-flush.md) |
| `extract` takes a run without versions for a merged one, and skips the unpublished flushes of a full voter | Reproduced and fixed: it ignores flushes without sessions. `TestPendingSessionsAreReadableBesideARunWithoutVersions` |

## Data that outlives the erase deadline

| Holder | Report | Test |
| --- | --- | --- |
| A former WAL | Status already kept the erasure pending | `TestErasureIsPendingWhileDiskHasFormerLog` |
| An unreadable object | Status already had `data_damaged` and `erasure_overdue` | `TestUnreadableObjectIsKeptAndStopsNoOtherErasure` |
| A quarantined extent in a backup | `backup prune` already named it, but no test covered that | `TestPruneReportsTrimmedMessagesThatItMustKeep` |
| Objects that a restore has retained | Status reported only those that another partition shared. It now has `collection_failing` for all. | `TestRetainedObjectsOfOneLostPartitionAreReported` |

## The hash of a deleted session's ID

The request tables are keyed by the session hash, and a merge after a split selects their rows by its range. A keyed hash therefore needs
another table format. Its key would also have to be outside the bucket, or a reader could still test guesses, and a restore needs only the
bucket today. Neither change was made. Only a caller's own `commit_id` leaves the hash.

## Overwrites after a crash

Only a descriptor held a removed file, so a crash freed its blocks with their content. The file now gets a hard link `removed-RANDOM` before
its removal, and loses it when its zeros are synced. A start syncs all directories and then overwrites each such file that has no other link.

- A rename was the first idea, but a replaced file would then be absent between two renames.
- Overwriting before the removal lets a crash leave zeros under a name that is in use.
- If the filesystem refuses the link, as a full one can, the removal proceeds without it.

The cost is one link and one unlink per removed file. Test: `TestNextStartOverwritesFilesThatWereRemovedBeforeACrash`.

## A manifest copy that names a missing object

The store had lost the newest manifest and one data object, and still had an older manifest. The restore rejected the copy as incomplete,
and reported the rest as an unfinished flush. `--discard-unpublished`, which `recover --from-bucket` implies, then undid all commits and
deletes since the older manifest. The copy proves that they were published, so the restore now needs `--allow-missing-data`, and then
loses only that object's messages.

If the copy names a missing index file, the flag is needed too, but the restore still uses the older manifest, with a warning. That file can be
the output of a merge whose inputs are intact. Test: `TestRestoreUsesManifestCopyThatNamesAMissingObject`.
