# The import of an export in several files dropped messages

- **Found by:** the tester of backups.
- **Symptom:** A session that spanned two files lacked its first messages and looked trimmed, with exit status 0.
- **Cause:** The files were read concurrently, and the later file's `first_index` was taken for a trim.
- **Fix:** A session that starts above index 0 waits until all earlier files are queued. It is not padded after unread or skipped input, and
  input below the padding of the same run is an error.
- **Cost:** Files with trimmed sessions are parsed mostly in sequence.
- **Test:** `TestDividedExportIsImportedInOrder`, `TestInputBelowPaddingIsReported`, `TestUnreadInputIsNotPadded`.
