# One wrong clock kept deleted session IDs in the bucket

- **Found by:** the tester of the core.
- **Symptom:** with one clock 30 days slow, or fast during the commits, the IDs and metadata of deleted sessions stayed beyond the erase deadline.
- **Cause:** with a deadline above 40 minutes, a deduplication section shares its run's index file. It expires only when the wall clock has passed its newest
  commit ID. The fallback, a copy of the section, also waited for the wall clock to pass the time of the delete.
- **Fix:** sections are copied at once if a commit ID or a delete is dated over 10 minutes after the leader's clock, whichever clock is wrong.
- **Cost:** one PUT for each such section.
- **Test:** `simulation`: `TestWrongClockKeepsNoSessionIDInBucket`. The original script takes 42 minutes, and was not rerun.
