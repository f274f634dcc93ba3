# A kill could leave an empty spool file

- **Found by:** The tester of the server, by reading. It was not reproduced.
- **Symptom:** An empty `spool-*` file would stay in the data directory forever.
- **Cause:** A spool file is created and unlinked in two system calls.
- **Fix:** A starting node deletes the empty files with such a name.
- **Test:** `TestRemoveSpoolFilesDeletesOnlyEmptySpoolFiles`.
- **Cost:** One listing of the data directory per start.
