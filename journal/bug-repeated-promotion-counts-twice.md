# A promotion that was appended twice counted as a later membership

- **Found by** a reader of the rule for pending voters.
- **Cause:** a replica recorded a membership entry each time that it was appended. That happens twice if another leader has overwritten it meanwhile, or if a crash has kept only the metadata.
- **Fix:** a record replaces an earlier one with the same index and term.
- **Test:** `TestRepeatedPromotionIsNoLaterMembership`.
