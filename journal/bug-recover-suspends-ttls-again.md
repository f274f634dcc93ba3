# A `recover` within a day of a restore suspended the TTLs of all sessions

- **Found by:** seed 70090 of the simulation, once a `recover` of waiting groups started a new history.
- **Symptom:** sessions that had a commit after the restore outlived their TTL by up to a day.
- **Cause:** the suspension covered the versions up to the manifest's `history_version`, which a recovery raises.
- **Fix:** the manifest keeps the restore's value in `suspended_version`. Where release 0.5.0 has discarded it, the old rule applies.
- **Test:** `format`: `TestRecoveryDoesNotExtendSuspensionToNewSessions`.
