# import counted messages as stored that it had not compared

- **Found by:** the tester of backups.
- **Symptom:** An unrelated session that was trimmed beyond the input gave "already stored" and exit status 0.
- **Cause:** Trimmed indexes counted as existing, and the history was checked only before an append.
- **Fix:** Trimmed messages have their own counter. A session of which no message was compared is reported at the end of the input.
- **Cost:** A repeated import exits with 1 once a session has trimmed all of its input.
- **Test:** `TestTrimmedSessionNeedsACommonMessage`.
