# The backlog of an outage starts the throttling

- **Found by:** the tester of mixed versions.
- **Symptom:** With an erase deadline of 1 minute, commits of 2 MB/s and a store of 3 MB/s, about 400 commits got `buffer_full` after an outage of 30 s.
  The manual said that a shrinking backlog starts no throttling.
- **Cause:** Each partition measures its own share of the store's bandwidth, which can be below its commit rate while the total backlog shrinks.
- **Fix:** The manual was wrong, and the code is unchanged. A partition throttles only if its backlog exceeds the drain time that the erase schedule allows, here 7.5 s.
  A minute after the outage, 15 MB remained with the throttling. Without it, 96 MB did, which delay a new removal by 32 s.
- **Test:** `TestProgressOfUnfinishedUploadsStartsThrottling`.
