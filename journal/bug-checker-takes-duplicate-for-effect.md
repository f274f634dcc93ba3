# The simulation took a deduplicated answer for an effect

- **Found by** seed 9101746 of `TestRandomFaults` at `3728e5f`: "the router reported a write as failed without effect, but a node has answered".
- **First guess:** one of the five copies of the rule for conclusive errors is wrong. It is not.
- **Cause:** the call replayed a commit that an earlier call had applied and had seen acknowledged. Its first attempt got the stored result, version 73, but that response
  was lost. Its third attempt came after the deduplication window and got `commit_id_reused`, which says that the request was applied earlier. The call had no effect, as reported.
- **Fix:** the check accepts such an answer to a commit only if another call had received the same result before the attempt started. With only this change, the seed passes at `3728e5f`.
- **Test:** that seed, which is valid only for that revision.

## The same for a delete

Seed 30110 at `40f6769e` replayed a delete that had been acknowledged 6 s earlier. The stored result was lost on its way, and the retry got `commit_id_reused`.
The rule now covers deletes. Their results are not unique, but a second effect would still fail the history check, in which a commit ID takes effect once.
With only this change the seed passes. `TestDeniedDeleteMayOnlyRepeatEarlierResult` tests the rule.
