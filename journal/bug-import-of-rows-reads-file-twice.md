# An import of rows stored a file twice

- **Found by:** the tester of the operator's tools.
- **Symptom:** With a symbolic link in the directory, each session had the rows of one file twice.
- **Cause:** Any file may continue a session of rows, and files were not compared.
- **Fix:** Two paths of one file, or a file and its `.gz`, are refused before anything is stored.
- **Cost:** One `stat` per file.
- **Test:** `TestRepeatedFileOfRowsIsRefused`.
