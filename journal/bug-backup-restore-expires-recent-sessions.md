# The restore of a backup expired sessions that a slow clock had dated

- **Found by:** the tester of the documented caveats.
- **Symptom:** a session with a TTL of a day was deleted 15 s after its commit, which had a time 2 days in the past.
- **Cause:** `init --restore` discarded the clock samples, so that the time in the backup would count. They are the only record of the monotonic age.
- **Fix:** `backup restore` adds the wall time since the end of the backup to the samples, and `init` keeps them.
- **Cost:** the time between `backup restore` and `init` does not count, nor that between the last edit of an idle partition and the backup. Both only delay an expiry, by at most one lifetime.
- **Test:** `TestRestoreAddsOnlyTheTimeInTheBackupToTheAgeOfCommits`.
