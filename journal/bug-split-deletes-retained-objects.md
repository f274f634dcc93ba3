# A split deleted the objects that the collector was keeping

- **Found by:** the tester of partial failures.
- **Symptom:** a merge's output was lost, and its inputs were kept. 13 s after a split, they were deleted. A restore did the same.
- **Cause:** both discard the delete list with its unconfirmed replacements, so the inputs became plain orphans.
- **Fix:** the successors get them as `inherited_replacements`. Their collectors confirm or rebuild them, and the search for the
  keys of ancestors checks them in every successor. The keys themselves are not inherited, because a leader of release 0.3 would delete them at once.
- **Cost:** one more manifest for a half whose parent had an unconfirmed merge.
- **Test:** `TestInputsOfLostReplacementAreKeptUntilItIsRebuilt` (`split`, `splits`, `restore`).
