# The search for orphans took a collected replacement for damage

- **Found by:** the simulation, which missed an erase deadline of 10 s.
- **Cause:** the search reads a successor's manifest, and checks its replacements a second later. That partition had merged and collected one meanwhile,
  so the search logged damage and deleted nothing.
- **Fix:** after such a failure, the successor's newest manifest decides.
- **Cost:** one more listing and check in that case.
- **Test:** `TestSearchDoesNotTakeCollectedReplacementForDamage`.
