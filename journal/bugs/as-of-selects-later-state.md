# `--as-of` selected the state after the mistake

- **Found by:** reading which flushes can lower a manifest's time.
- **Symptom:** After repeated deletes of missing sessions with a `commit_id`, exports and restores of an earlier time had the newest state.
- **Cause:** Such a flush has a run with remembered requests, but no session. It set the manifest's `last_commit_time` to 0, which precedes every time.
  `extract` reads the same field to tell an erased session from one that was never flushed.
- **Fix:** That flush keeps the time. A maximum was rejected, because the time of two fast clocks would then stay until the correct clocks reach it.
- **Also:** The search for a time was refused if one collection replaced more than 10 of its manifests. Each attempt had dropped only one of them.
- **Tests:** `compaction`: `TestFlushWithoutSessionsIsNoStateOfAnEarlierTime`, `TestSearchForATimeSurvivesTheCollectionOfManyManifests`.
