# An applied settings change "had no effect"

- **Found by:** the tester of upgrades and status.
- **Symptom:** That error for a retention that was in force, when a second change followed during a store outage.
- **Cause:** Any revision other than the next counted as a lost conflict.
- **Fix:** For a revision below the committed one, the error says that the change may have been applied.
- **Cost:** None.
- **Test:** `TestSupersededSettingsChangeIsNotReportedAsIneffective`.
