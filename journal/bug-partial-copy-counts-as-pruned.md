# An unfinished copy of a thread counted as pruned

- **Found by:** the tester of the clients.
- **Symptom:** A saver that listed an unfinished copy could not read the complete one, and a repeated copy was refused.
- **Cause:** The cache of truncated channels outlived the arrival of a missing parent. A `put` could precede only its parent,
  and no older ancestor.
- **Fix:** Storing a missing parent replaces the cache. A `put` with all its values outside a run is refused only if the missing
  ancestor is known as pruned.
- **Cost:** Such a `put` walks its stored ancestors while one is missing.
- **Test:** `langgraph-copies.test.ts` and `test_langgraph_copies.py`: completes a partial copy that was listed.
