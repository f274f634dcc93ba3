# restore-sessions --session failed because of another session

- **Found by:** the tester of the operator's tools.
- **Symptom:** Damage in `chat/10` gave exit status 1 for the intact `chat/1`.
- **Cause:** The ID was exported as a prefix, and only the lines were filtered.
- **Fix:** The export selects the exact ID, and reads only its partition.
- **Cost:** None.
- **Test:** `TestExportOfOneSessionIgnoresDamageOfOthers`.
