# A resumed import left the time of an earlier commit

- **Found by:** the tester of the operator's tools.
- **Symptom:** a session whose last exported commit had no messages kept the time of its last message, if the import was interrupted between the two.
- **Cause:** the last time was set only on a version that the same process had written.
- **Fix:** a version also counts as an import's if its messages match and it has the original time of the last of them. No commit of a client has that time.
- **Test:** `TestResumedImportGivesTheLastTimeOnlyToTheVersionOfAnImport`.
