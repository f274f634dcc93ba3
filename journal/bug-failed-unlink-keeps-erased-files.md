# After a transient error of unlink, deleted data stayed in `removed-*` files

- **Found by** a tester of the core, who made system calls fail.
- **Symptom:** over 1,000 links to intact index files remained for three erase deadlines, and status showed no pending erasure.
- **Cause:** the overwriter ignored a failure to remove its own link. The next removal of that file took the link for an operator's copy, and skipped the overwrite.
- **Fix:** a link that cannot be removed, or whose file cannot be opened or overwritten because of `EIO`, counts as a pending overwrite and is retried every second, like the links of a crashed process.
- **Rejected:** keeping the link after any failed overwrite, because a full disk could then free no space.
- **Test:** `TestLinkThatCannotBeRemovedIsPendingAndRetried`.
