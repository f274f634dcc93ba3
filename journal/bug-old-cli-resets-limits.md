# `settings set` of release 0.2 removed the buffer and index limits

- **Found by:** the tester of upgrades.
- **Symptom:** `settings set --dedup-window 10m` set both limits to 0.
- **Cause:** a change replaces the whole record, and a field that the client does not know is 0.
- **Fix:** a change that such a client can send, and that removes a limit, needs `is_limit_removal_confirmed`.
- **Cost:** the command of 0.3.0 sends the same bytes to remove the last limit and change a duration at once, so it needs two calls.
- **Rejected:** keeping absent limits. The command of 0.3.0 would report a removal that had no effect.
- **Test:** `TestChangeOfADurationRemovesLimitsOnlyWithConfirmation`.
