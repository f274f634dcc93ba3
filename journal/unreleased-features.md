# Features that wait for a later release

Two submissions after `3728e5f` added routing keys, a history window, tenants, a Helm chart and several commands. CI refused both, each for a test that
failed only now and then. Their commits are lost, but the last tree is `94fc8cef`, and the next commit restores the tree of `3728e5f`.

| Option | Result |
| --- | --- |
| Fix the failing test and keep the features | Rejected: 27,000 more lines of product Go beside over 100 open bugs |
| Drop the tree | Rejected: it has fixes and speed-ups that apply without the features |
| Keep the tree in the history, and carry over single changes | Chosen. `git diff 3728e5f 94fc8cef -- PATH` shows them. |

Carried over so far are the fixes of the retry rules, the orphan search, the feed, `last_commit_time`, repeated promotions and five unstable tests. Its speed-ups are not.
Neither is its fix of `/readyz` without a controller leader, which relies on its `status --safe-to-stop` to protect a rollout.

## The two failures

- `TestRestoreUsesManifestCopyThatNamesAMissingObject` deleted only the last data object. After an election during the flush, that was the upload of an
  interrupted attempt, or the restore adopted one. The test now deletes all data objects of the second flush.
- `TestRandomHistoryKeepsEveryStateOfTheWindowAndLeavesNoGarbage` (`-rapid.seed=15335182022327285456`) was [hidden by its harness](bug-harness-hides-property-failures.md).
  With that fixed, it reports that the state of 59.999 s ago, in a window of 60 s, lacks an index file: the collector deletes at the window's edge while a read of that state runs.
  That follows from the message and was not traced further. Only `94fc8cef` has a history window, so the bug must be fixed when that feature returns.
