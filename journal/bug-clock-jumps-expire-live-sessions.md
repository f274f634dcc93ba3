# Clock jumps made retention delete new sessions

- **Found by:** the tester of the core.
- **Symptom:** sessions were deleted seconds after their commit when all slow clocks were corrected, or when a stopped node and a running one had both been fast.
- **Cause:** retention compared only wall times, and a stopped voter's last time counted as a second clock.
- **Fix:** only live voters confirm a time. Each flush adds a clock sample with its lowest commit time to the manifest, and each edit advances the samples by the
  monotonic time since the previous one. Expiry uses the lowest time among the wall clock and the samples that are younger than the retention.
- **Cost:** the retention counts from the flush. Downtime looks like a jump, so it delays expiration too. With a retention, an idle partition publishes a manifest
  at each scan until its last flush is that old. A manifest grows by up to 350 bytes.
- **Limits:** a restore discards the samples, because time in a backup must count. A leader of release 0.3 neither records nor uses them.
- **Rejected:** samples in memory, which a restart after the correction loses; a clock that never jumps forward, which one reading of 1970 stops for good.
- **Test:** `simulation`: `TestJumpOfAllClocksNeitherAdvancesNorStopsRetention`; `replication`: `TestStoppedVoterDoesNotConfirmFastClock`; `format`: `TestNoSequenceOfClockJumpsExpiresACommitEarly`.
