# The import of unflushed commits hid the loss of flushed ones

- **Found by:** the tester of the operator's tools.
- **Symptom:** After a restore, retention deleted a session by its last flushed commit. The import then created it with 1 of 11 messages,
  with exit status 0.
- **Cause:** The output of `extract` did not say whether earlier messages were trimmed or flushed.
- **Fix:** Its lines have `session_first_index`, and the import reports a session that lacks messages from there on. The expiration itself
  remains: the restored cluster cannot know of unflushed commits, so the runbook turns the retention off until the import has finished.
- **Cost:** Such a session is imported only after its history is restored, or with `--prefix`.
- **Test:** `TestExtractedSessionNeedsItsFlushedMessages`.
