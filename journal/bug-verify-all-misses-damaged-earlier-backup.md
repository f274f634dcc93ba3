# --verify-all hid the damage of earlier backups

- **Found by:** the tester of backups.
- **Symptom:** A lost object of the previous backup gave exit status 0 only with the flag.
- **Cause:** The flag discarded the previous record, and with it the check of its objects.
- **Fix:** After the copy, the objects of every listed backup are verified, and repaired if the source still has them.
- **Cost:** `--verify-all` reads shared objects twice, or more often after splits.
- **Test:** `TestVerifyAllReadsEarlierBackups`.
