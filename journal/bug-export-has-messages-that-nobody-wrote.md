# The history checker reported a message that nobody wrote

- **Found by:** seed 7190 of `TestRandomFaults` at `89d7150d`. The product was wrong, but no data was.
- **Symptom:** "nobody wrote the message at index 0" of `turn/23`, in an export after a restore.
- **Cause:** a `recover` after the restore [suspended the TTL again](bug-recover-suspends-ttls-again.md) of a session whose suspension had ended. The final check
  committed to the session to end that. It was thereby named in the new cluster's history, which lacks the commits before the restore.
- **Fix:** `f28ca906`. With that commit applied, the seed has the same `recover` at second 110, and passes.
- **Test:** `format`: `TestRecoveryDoesNotExtendSuspensionToNewSessions`.
