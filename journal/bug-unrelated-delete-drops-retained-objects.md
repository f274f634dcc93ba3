# An unrelated delete dropped the objects that the collector was keeping

- **Found by:** the tester of partial failures.
- **Symptom:** a merge's output was lost, and its inputs were kept. Half an erase deadline after the delete of any other session, they were gone.
- **Cause:** each erasure gave its removal time to all listed batches, and an old removal time skipped the confirmation.
- **Fix and cost:** no removal time skips it; see [bug-erasure-deletes-last-copy.md](bug-erasure-deletes-last-copy.md).
- **Test:** `TestInputsOfLostReplacementAreKeptUntilItIsRebuilt/unrelated_erasure`.
