# A restore dropped the published flush of a blocked leader

- **Found by** the tester of the core. The newest manifest and all disks were lost after a blocked leader's flush. `init --restore` refused, and with
  `--allow-missing-data` it restored 0 of 600 flushed commits and a deleted session, although the copy under `latest/` was current.
- **Cause.** Beside a readable older manifest, adoption used only trailers, and such a flush has none since
  [another fix](bug-feed-adopts-uncommitted-flush.md).
- **Fix.** If the trailers do not account for all changes, adoption continues from a current copy of the same range and generation whose objects exist.
- **Test.** `TestRestoreUsesCopyForFlushWithoutTrailer`.
- **Cost.** In that case, the restore also reads the copy's index files.
