# A merge holds and sorts all commit IDs of one session

- **Found by:** the tester of data volume.
- **Symptom:** with 10 million commit IDs in one session, an idle node took over 1 GiB, and its merge had not ended after 170 s.
- **Cause:** the merge appended the requests of all runs to one slice and sorted it, although each run has them sorted.
- **Fix:** it merges the runs' cursors, and holds 32 requests per run and 4,096 for the writer. The format is unchanged.
- **Cost:** one comparison per request and run that has the session.
- **Option rejected:** a heap of cursors. Most sessions are in few runs.
- **Tests:** `TestMergeStreamsTheRequestsOfOneSession`, and the model in `TestRequestIsRememberedUntilReplayWindowAfterItsRemoval`.
