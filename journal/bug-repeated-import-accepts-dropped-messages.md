# A repeated import accepted messages that were never stored

- **Found by:** a tester of the fixes to import, backup and the change feed.
- **Symptom:** After the import of the last part of an export, that of all parts exited with 0, and the session had 1 of 12 messages.
- **Cause:** The padding of the first import cannot be distinguished from a trim, and trimmed input was no error.
- **Fix:** Input below a session's first index gives exit status 1, unless the command has `--allow-trimmed`. Later messages are still
  appended.
- **Cost:** A repeated `import` or `restore-sessions` needs that flag once a session has been trimmed.
- **Test:** `TestInputBelowPaddingOfAnEarlierImportIsReported`.
