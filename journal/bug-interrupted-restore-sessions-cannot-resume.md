# An interrupted import left empty sessions that it then refused

- **Found by:** the tester of backups.
- **Symptom:** Every repetition reported "no message in common".
- **Cause:** The last padding has its own commit if the messages do not fit, and that state was not recognized.
- **Fix:** An empty session at the first index of the input is continued if the padding of that input needs a separate commit.
- **Cost:** None.
- **Test:** `TestImportResumesAfterSeparatePadding`.
