# A second region lost revocations and holds that had long arrived

- **Found by:** an independent test of tenants.
- **Symptom:** A replica had the DELETE of the previous batch, but not yet the PUT of the next. Its restore silently had the snapshot from the start of the controller's term. A batch that had arrived before its snapshot made `--last-complete` fail.
- **Cause:** The table's objects ignored the history window, and `--last-complete` ignored the table.
- **Fix:** The last table of each minute stays for the window. `--last-complete` publishes the newest readable table above all others, and warns. Keeping every batch was rejected, because there is one for each revocation.
- **Cost:** Two listings after each upload, and by default up to 360 tables. A replica can lose one minute more than its lag.
- **Test:** `TestLaggingReplicaKeepsTheTenantChangesThatHadArrived`, `TestLastCompleteKeepsHoldsBeforeABatchWithoutItsSnapshot`
