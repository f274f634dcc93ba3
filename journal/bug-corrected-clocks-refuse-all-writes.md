# Corrected clocks refused all generated commit IDs

- **Found by:** the tester of the core.
- **Symptom:** after two or three clocks had been 30 days ahead, every write with a generated ID got `outcome_unknown`, also after a restart.
- **Cause:** the expiry of IDs from that period raised the watermark into the future, and it stood for all earlier times.
- **Fix:** sections and the watermark record up to 8 gaps of at least a minute without any ID. A current ID in such a gap cannot have expired, and is accepted.
  A node of release 0.3 drops the gaps, and so only refuses more.
- **Cost:** about 13 bytes per section in the manifest, and three comparisons per applied record.
- **Rejected:** keeping the records during a jump. A correction of slow clocks looks the same, and the records would fill the index.
- **Test:** `simulation`: `TestCorrectedClocksAcceptNewCommitIDsAndRefuseExpiredOnes`; `format`: `TestExpiredCommitIDTimesContainEveryTimeOfEachSection`.
- **See also:** [the time that repeats that of expired IDs](bug-repeated-time-refuses-generated-ids.md).
