# The feed panicked on a damaged session set

- **Found by:** the tester of features.
- **Symptom:** A zeroed page gave a stack trace and exit status 2.
- **Cause:** bbolt panics on invalid pages.
- **Fix:** Panics and memory faults in the open and in transactions become an error with the path and advice.
- **Cost:** None.
- **Test:** `TestFeedReportsZeroedPageOfSessionSet`.
