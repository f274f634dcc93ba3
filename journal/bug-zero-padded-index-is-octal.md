# A zero-padded index was parsed as octal

- **Found by:** the tester of unconfirmed leads.
- **Symptom:** `--truncate-from 0100` kept 64 messages.
- **Cause:** pflag infers the base of an integer from its prefix.
- **Fix:** every integer flag and its environment variable is decimal.
- **Cost:** `0x`, `0o`, `0b` and `_` are refused.
- **Test:** `TestEveryIntegerFlagIsDecimal`.
