# `watch --cursor-file` skipped messages after an early restart

- **Found by:** the tester of features.
- **Symptom:** messages between two runs were never printed if the first run had printed none.
- **Cause:** the file was written only after a printed page.
- **Fix:** the command saves its start before it prints or waits.
- **Cost:** one more read in the first run.
- **Test:** `TestCursorFileIsSavedBeforeTheFirstMessage`.
