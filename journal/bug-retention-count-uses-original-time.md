# `settings set --retention` counted imported sessions that it does not delete

- **Found by:** the tester of the operator's tools.
- **Symptom:** the command announced the deletion of 10 of 10 imported sessions, and none was deleted.
- **Cause:** it compared the list's `update_time`, which is the original time. The retention uses the time of the import, which no interface showed.
- **Fix:** a session's summary has `write_time` if the two differ, and the count uses it.
- **Cost:** 9 bytes per imported session in a page. A node of an earlier release omits the field, so the count can be too high during an upgrade.
- **Test:** `e2e`: `TestRetentionCountIgnoresOriginalTimes`.
