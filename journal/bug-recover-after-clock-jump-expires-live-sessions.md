# A recovery after a clock jump expired live sessions

- **Found by:** the tester of backups and restores.
- **Symptom:** slow clocks were corrected, `recover --force` ran, and retention deleted sessions early.
- **Cause:** `StartGeneration` discarded the clock samples. That was meant for a restore, which does not call it.
- **Fix:** a recovery keeps the samples.
- **Cost:** the outage before a recovery delays retention, as other downtime does.
- **Test:** `TestRecoveryKeepsProtectionAgainstClockJump`.
