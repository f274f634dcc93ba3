# `recover --from-bucket` always timed out beside pending manifests and a slow store

- **Found by:** the tester of the core.
- **Symptom:** With 12 unpublished snapshots and a store latency of 300 ms, all 8 attempts failed in the step `SUSPEND_WRITES`.
- **Cause:** Every request and resend of that step checked all manifests again, sequentially, within the step's 3 s.
- **Fix:** The steps of one suspension share one concurrent publication and its result. While it runs, the node answers `Aborted`, and
  the command repeats the step for up to 2 minutes, which also keeps the other nodes suspended. No log is set aside before it succeeds.
- **Cost:** None measured.
- **Test:** `TestRecoverFromBucketWaitsForSlowPublication` in `test/simulation`.
