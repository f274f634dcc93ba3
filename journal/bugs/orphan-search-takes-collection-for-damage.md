# The search for orphans took a collected replacement for damage

- **Found by:** the simulation's seed 7201985 at commit ef32c1de, which missed an erase deadline of 10 s.
- **Cause:** the search reads a successor's manifest, and checks its replacements a second later. That partition had merged and collected one meanwhile, so the search logged damage and deleted nothing.
- **Fix:** after such a failure, the successor's newest manifest decides.
- **Limit:** with the fix applied to that commit, the search deletes its keys, but the seed still misses the deadline. Its object needs one more search, and each takes over 2 s
  with store calls of up to 120 ms. That is the known issue `split-misses-short-erase-deadline`. Seeds 7202933 and 7204911 failed at none of six commits of that day.
- **Test:** `compaction`: `TestSearchDoesNotTakeCollectedReplacementForDamage`.
