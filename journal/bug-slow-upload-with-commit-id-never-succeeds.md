# A commit with `commit_id` never succeeded if its upload took over 20 s

- **Found by:** the tester of the SDKs.
- **Symptom:** the node refused each complete upload of 12 MiB at 4 Mbit/s.
- **Cause:** the frame's own transfer counted as a stall.
- **Fix:** the bound grows by 20 s per MiB of the frame, as the bound on receiving it does. The deduplication check keeps the
  whole age.
- **Cost:** none.
- **Test:** `TestFirstSendTimeIncludesTransitAndToleratesDrift`.
