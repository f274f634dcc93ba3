# Wrong clocks failed SDK writes with generated commit IDs

- **Found by:** the tester of the core, and the simulation (two slow clocks).
- **Symptom:** after fast clocks were corrected, new writes got `outcome_unknown` while the time repeated that of expired IDs. With two slow node clocks, they
  got `invalid_argument`.
- **Cause:** the leader knows only the time in the ID. It cannot tell a new ID from the replay of an expired one, nor two slow clocks from a fast follower and
  a fast client. Only the client knows that the attempt was its call's first.
- **Fix:** if the time of a generated ID is refused and no earlier attempt has an unknown outcome, each SDK repeats the write with an ID without a time. That
  follows the rules for a caller's ID, which compare only durations. The protocol is unchanged.
- **Rejected:** a retryable error for an ID from the future only postpones the failure to the timeout. Accepting it on the evidence of one clock lets one fast
  node keep the deduplication sections of every partition that it follows.
- **Cost:** two attempts and index space for each such write.
- **Test:** `sdkconformance`: "a generated commit ID whose time is refused is replaced once", for all three SDKs.
- **Open:** the leader still refuses such an attempt, so a caller that passes its own ID in the `qc1-` format sees the error. The simulation's client does that,
  and its checker therefore still allows a refusal without effect while two clocks are slow.
