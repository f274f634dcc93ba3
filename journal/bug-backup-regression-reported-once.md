# Only one backup reported a partition that had regressed

- **Found by:** the tester of earlier leads.
- **Symptom:** The second backup after the loss had 0 problems and a deleted session.
- **Cause:** A backup was compared only with the newest record.
- **Fix:** It is compared with every record.
- **Cost:** One GET per listed backup.
- **Test:** `TestEveryBackupReportsARegressedPartition`.
